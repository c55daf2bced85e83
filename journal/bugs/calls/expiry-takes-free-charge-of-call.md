# A call that ran on free charge stopped when leases expired

ID: core9-8

A model tester placed a call in a split. It got 6.3 of 100 kWh, beside 160 kWh of free charge.

**Cause.** `planIncreases` protected only released energy, and this call could release none.

**Fix.** It protects all that the running calls have yet to deliver.

**Test.** `TestCallInASplitKeepsItsFreeChargeWhenLeasesExpire`.

**Cost.** Without other charge, the commitment rests on expired shares until the calls end.
