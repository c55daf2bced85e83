# A backlog from before a step back, or two steps, missed its order

- **Found by:** a model's review, and reproduced on real processes.
- **Symptom:** A cut-off site's order was settled with 1,632 of 2,550 Wh after a step of -45 s, as `complete`, and with
  1,757 of 2,649 Wh after two steps forward.
- **Cause:** The state held only the newest step, and only if it led forward. An exact line was never metered again,
  although in repeated time the readings of one pass hide a gap in another.
- **Fix:** The state holds the newest 32 steps, and a reading is dated without those that followed it. A line in repeated
  time whose trade ran across a step is metered again when readings arrive.
- **Tests:** `TestInstantIsDatedWithoutEachLaterStep`, `TestBacklogOfRepeatedTimeUpdatesAnExactLine`.
- **Rerun:** 2,441 of 2,520 Wh, and 2,540 of 2,640 Wh. The rest is at most the energy between two readings.
- **Cost:** About 20 bytes for each saved step in each update of the gateway feed.
