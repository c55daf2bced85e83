# A convention in unknown words is ignored (open)

A model tester of the fixes saw `MW (buy-sell)` sold as positive, and `Times are period ending - 11 January` ignored.

**Cause.** The reader knows a list of phrases. These resemble the harmless `Charge-discharge schedule` and
`Period ending 11 January`.

**Not attempted.** Each earlier change to those lists misread other files, so a further one needs its own tester.

**Test.** `TestKnownIssueConventionInUnknownWordsIsIgnored`.
