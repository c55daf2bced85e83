# After a restore, a call spent a client reserve that had been enforced

Found by a model tester (ops3-1, ops3-5). It was caused by the fix of ops-5, which made any reserve above the saved one pending,
together with the deferral of pending floors during a call.

The adoption now carries the part of the base that stays active. The first fix put the reported share before the base, which is
wrong for a share that was granted above the charge, as a first restore does. A share now comes first only if the data shows that
base and no restart or other recovery lies between. `TestRecoveryKeepsAnEnforcedReserveActive` and
`TestRecoveryKeepsTheReserveOfARestartedSiteActive` show it.

Cost: one list in the entry. A pending reserve that the data lacks, is restored twice, or is at a restarted site,
takes the share's energy, so
the fleet shows a deficit until it has charged.
