# A refill after a blackout held four times its power

**Found.** An independent tester (a model) found it on real processes. It ran at 62.5 kW and held 250 kW, so a purchase of 150 kW got 0 W.

**Cause.** Every recharge asked for the rated power.

**Fix.** A refill asks for the power at which the site runs it.

**Tests.** `TestRefillLeavesTheAllowanceThatItDoesNotUse`.

**Cost.** None known.
