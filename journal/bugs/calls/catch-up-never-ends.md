# The catch-up of a small call never ended

ID: seed-0

**Found.** Seed 0 of the `day` profile ran a call of 86.7 kW at 88.5 kW after its missing energy was made up.

**Cause.** The energy that each sample made up was rounded to 0 Wh.

**Fix.** That energy is a difference of two rounded totals, so the rounding errors cancel.

**Test.** `TestCatchUpOfASmallCallEnds`.

**Cost.** None. It applies from cluster version 4.
