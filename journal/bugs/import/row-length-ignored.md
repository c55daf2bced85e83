# A row's stated length was ignored or misread

ID: clients12-5

- **Found by:** a model tester, on real processes.
- **Symptom:** Hourly rows with `Interval` = `15min`, or under `Resolution: PT15M`, were sold for 60 minutes.
  `Duration (15 min blocks)` = 1 was sold for 1 minute.
- **Cause:** Only a column with a known name gave a length, and any unit in its heading was the unit of its numbers.
- **Fix:** `checkStatedLengths` compares the lengths in titles, the value's heading and cells with the inferred one. A bare
  number takes a unit only from a heading in which nothing qualifies that unit.
- **Test:** `TestStatedLengthOfARowIsReadOrRefused` failed without the fix.
- **Rejected or left:** Applying such a length would guess, because it may be that of the market's product.
- **Cost:** A comment with another length under an hour is refused in a file without ends.
