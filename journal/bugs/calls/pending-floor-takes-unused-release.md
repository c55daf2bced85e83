# A pending floor or an order took the energy of an ended call (core3-3, core3-4)

**Found.** A model tester tried to break the deferral of pending floors. After a call ended early, the active commitment
stayed at 220 of 1,120 kWh. Beside two other calls, an order sold that energy.

**Cause.** No share could rise at a site with a pending base, and the deferral ended with the call, so the base took the
release. The next call's spending also forgot the commitment that was returned and not yet confirmed.

**Fix.** Under a deferral a share may rise to its value before the calls, and the deferral outlasts an early end by 10 s.
Spending keeps the returned commitment. The simulation's check of deferrals allows those 10 s, and only after an early end.

**Test.** `TestEndedCallReturnsItsCommitmentBeforeAPendingFloorTakesIt`, `TestLaterCallKeepsTheReturnedCommitmentFromAnOrder`.

**Cost.** A pending floor starts to charge up to 10 s later. One field of the refill, from cluster version 4.
