# The tracking check credited a call with an earlier call's energy

ID: seed-230

- **Found by** `minute` seed 230 at 14a7bd13. A call ran on for 5 s, although the check held that it had its energy.
- **Cause.** The check was wrong. An earlier call ran on for missing energy while the fleet could not serve both. The
  center and the settlement divide that power in proportion, and the check gave it to the later call first.
- **Wrong guess.** It looked like energy that was not counted during an election, but the run had none.
- **Rejected.** Serving the later call first in the center would give the utility less energy in all.
- **Fix.** The later call may make up its proportional loss, but only for the time in which the earlier one truly lacked
  energy.
- **Test.** `TestCallMakesUpForThePowerThatItSharedWithAnOverrun`.
