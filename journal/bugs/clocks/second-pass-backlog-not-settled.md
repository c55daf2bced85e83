# A row was complete without the readings of its second pass

ID: fixes7b-2

- **Found by:** a model tester.
- **Symptom:** After a step back, an order of 1,100 Wh at a cut-off site stayed at 188 Wh, as `complete`.
- **Cause:** The readings of the first pass made the time count as known, and an exact line is not metered again.
- **Fix:** A time is awaited if a run of readings ends before it, and an earlier reading of that boot lies after it.
- **Rejected:** Metering exact lines after every new reading would double the work, and change rows of the first pass.
- **Tests:** `TestRepeatedTimeAwaitsTheBacklogOfItsSecondPass`, `TestRebootEndsTheWaitForASecondPass`.
- **Cost:** A scan of the loaded readings for each run of the site's newest boot.
- **Open:** By reading, the rule misses a site that reboots between the step and the cut.
