# A shorter call duration took the reserve below the commitment (trading-2, trading-3)

**Found.** A model tester saw the enforced reserve fall from 203 to 37.5 kWh of 100 kWh, and saved a commitment that a
pending duration could never hold.

**Cause.** If the contingency did not fit under the new duration, activation skipped the whole coverage test. The
capacity checks of other changes knew only the active duration.

**Fix.** `Ledger.IsCoveredBy` always keeps the commitment, and each bound of the contingency that fits. A shorter
duration must leave room for a fixed contingency. The capacity that a pending duration takes now counts as missing, like
that of a weak battery, so settings, reserves, raises, drains and retirements all see it.

**Test.** `TestShorterCallDurationKeepsTheCommitmentIfTheContingencyDoesNotFit`,
`TestCommitmentMustFitUnderAPendingCallDuration`. Both scripts pass. `TestPendingRecountWaitsForEvidence` expected the
activation of a duration that holds 4 of 6 MWh, and now uses one that fits.

**Cost.** Some durations stay pending for longer. Cluster version 4.
