# A new limit above a running order interrupted it

**Found.** An independent tester (a model) found it on real processes. At 1,000 sites, a limit of 80 MW took an order of 60 MW down to 4 MW for 2 s.

**Cause.** The first division was proportional, and pooled dispatch runs few sites near full power.

**Fix.** A trade is first granted the power that its sites already run ([allowance-ranks](../../allowance-ranks.md)).

**Tests.** `TestNewLimitAboveAPooledOrderChangesNoPower`.

**Cost.** None known.
