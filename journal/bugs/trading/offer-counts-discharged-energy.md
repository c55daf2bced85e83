# An offer counted energy that a running call had discharged

ID: core6-lead

**Found.** A model tester sold a small block during a call, for the time right after the refill. It got 61 to 76%.

**Cause.** The supply used each site's reported charge, which is up to 2 s old, beside the call's present remainder. In a
refill the same error understated the charge, and could raise `schedule_at_risk` for a sale that was delivered.

**Fix.** `estimateCharge` applies the reported power for the age of the status.

**Test.** `TestOfferExcludesEnergyDischargedSinceTheStatus`.

**Cost.** None measured. The estimate ignores conversion losses.
