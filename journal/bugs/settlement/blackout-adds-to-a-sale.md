# A flagged blackout in a Modbus cut added 10% to a sale of its 5 minutes (partly open)

ID: fixes18b-2

- **Found by:** a model tester, on real processes.
- **Symptom:** Earnings sold 4,582 Wh for 4,164 Wh.
- **Cause:** The island's energy left a margin for the error of the sampled sale, even where the readings bound it exactly.
- **Fix:** The margin applies only once the readings have expired.
- **Test:** `TestBlackoutInAGapAddsNothingToASaleOfItsInterval` failed without the fix.
- **Rerun:** 4,164 Wh are sold for 4,161 Wh.
- **Left:** The totals alone cannot tell that energy from an error of the sampled power, so the addition returns when the
  readings expire (`TestKnownIssueBlackoutInAGapAddsToASaleOnceItsReadingsExpire`).
