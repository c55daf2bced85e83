# A schedule that had begun was confirmed with all of its energy

ID: console-6

- **Found:** A model tester submitted a schedule that began an hour earlier. The dialog showed 1.017 MWh, and 16 kWh
  were saved.
- **Cause:** A schedule covers only the time after it is saved, but the notes of its file and the answer did not say so.
- **Fix:** Both state that the past time is left out, and the energy of the rest.
- **Tests:** `TestScheduleThatHasBegunStatesTheRemainingEnergy`.
- **Cost:** None.
