# A small call got nothing beside pending floors (core3-5)

**Found.** A model tester called 833 Wh while client reserves were pending, and the batteries delivered 0 Wh.

**Cause.** All that a charging site held became its active base. A site stops discharging a guard band above that, so
the first part of each release only filled the band.

**Fix.** While a base is pending, the leader saves the site's progress less 0.1% of its capacity, but never less than
its active floors. The first acknowledgement of a pending base is saved even without progress, because a deferral
waits for it.

**Test.** `TestSmallCallIsServedWhileClientReservesArePending`.

**Cost.** The active part of a pending reserve lags by that margin until the reserve is complete.
