# A convention in another language was ignored

- **Found by:** a model tester's reading of the importer; it was a known issue.
- **Symptom:** Under the Polish title for "positive values mean charging", a charge was sold as a discharge.
- **Cause:** The patterns know English and a few words of five other languages.
- **Fix:** Partial. `isUnknownSentence` refuses a schedule's title with three words in lower case and no known English word.
- **Test:** `TestScheduleWithASentenceInAnotherLanguageIsRefused` failed without the fix.
- **Rejected or left:** A shorter title, a script without case, or a heading such as `Ładowanie (kW)` has the form of a name such as
  `Fahrplan Müller GmbH`, which must load. `TestKnownIssueDirectionNamedInAnotherLanguageIsIgnored` shows it. The titles
  of loads and prices are not checked.
- **Cost:** A harmless sentence in another language must be removed from a schedule.
