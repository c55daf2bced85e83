# After a restore, a call spent a client reserve that had been enforced

Found by a model tester (ops3-1). It was caused by the fix of ops-5, which made any reserve above the saved one pending, together
with the deferral of pending floors during a call.

The adoption now carries the part of the base that the site holds beside the share that it reports, and that part stays active.
`TestRecoveryKeepsAnEnforcedReserveActive` shows it. Cost: one list in the entry.
