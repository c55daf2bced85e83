# A load that fell and then rose failed the meter trial

ID: fixes4-11

- **Found by:** a model tester, on real processes, in a review of earlier fixes.
- **Symptom:** A correct meter was lost, and the battery stopped for about 10 s at the peak.
- **Cause:** The fall hid both reductions of [the trial](falling-load-fails-trial.md), and the rise hid
  its return.
- **Fix:** If the readings have moved further than the battery can explain, the last two stages run up to twice more.
- **Test:** `TestChangingLoadNeverStopsASaturatedBattery`, with steeper triangles at four phases. 11 cases failed before.
- **Rerun:** `varying-load-fails-meter-trial` passes.
- **Cost:** A wrong meter whose readings vary that much is found up to four stages later.
