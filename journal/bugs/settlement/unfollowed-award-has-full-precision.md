# An award that was not followed had a precision of 1

- **Found:** An independent tester (a model), on real processes.
- **Symptom:** A region at 0 W under a limit, and one that a fleet signal held at its rating, had precision 1.000 and
  full payment.
- **Cause:** Any error within the outer trade counted as carried power.
- **Fix:** What lies beyond the scope's reach is its own error. So is the change of the carried power that the award's
  signal causes at the end of that reach.
- **Tests:** `TestStoppedAwardHasNoPrecisionBesideAnOppositeSignal`, `TestSignalThatCarriedPowerAbsorbsIsAnError`.
- **Cost:** A second pass over the targets for each award in a round.
