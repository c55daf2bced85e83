# Shares took the energy of a running call (core6-5, core6-6)

**Found.** A model tester ended one of two calls in a split, and the other fell to 0 kW. That was a regression. A single
call also stopped when the silent region's leases expired.

**Cause.** The allocator covered the returned commitment, and the expired shares, from any free charge in contact.

**Fix.** `planIncreases` leaves the active calls the released energy that they still need. It takes that only for a deficit
of the enforced reserve that has arisen during the calls.

**Test.** `TestCallKeepsItsReleaseWhenAnotherEndsInASplit` and `TestCallInASplitIsDeliveredBesideExpiredShares`. Both scripts
deliver 600 of 600 kW.

**Cost.** Without other charge, the commitment rests on expired shares until the calls end.
