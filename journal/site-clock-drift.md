# Ramps beside drifting clocks

**Problem.** `TestRechargeIsCompensatedWithoutARoundTrip` failed for 10 of the seeds 0 to 119. The fleet was 1 to 3% off its target for up to 1.1 s, where the test allows 81 ms.

**Cause.** A ramp has a step every 30 ms, and one site usually offsets all of them. In the failing seeds that site ran up to 130 ms apart from the ramp. The simulation's clocks drift
apart by almost 1%. The estimate of a site's clock allowed for 500 ppm, so it kept outdated bounds, and the anchor was dated for the moment of the renewal, up to 5 s before the ramp.

| Variant | Failing seeds | Longest error |
| --- | ---: | ---: |
| Before | 10 of 120 | 1,130 ms |
| Before, with clocks that drift by at most 200 ppm | 3 of 239 | 90 ms |
| A measured rate for every site, from 10 s after its first status | 2 of 120 | 120 ms |
| A measured rate only where the bounds prove over 500 ppm | 4 of 120 | 580 ms |

**Decision.** None is kept. The third row takes 15 ms of jitter over 10 s for a drift of 1,500 ppm, which would harm ordinary clocks. The last row is commit ae265442, and was reverted.
It changes nothing for a clock within 500 ppm, and real ones are. It also redrew seed 6 of `TestCutWithinARoundTripOfAStepCausesAnErrorForAtMostALease/election`: the cut then lost the
receipts of two sites, whose leases ended one report interval before their statements. That error lasts 2 s, which is that test's limit, and no center can know of it.

**What remains.** A site whose clock drifts by over 500 ppm follows a ramp up to 130 ms early or late. The errors of 90 ms have another cause:
a raise that is too large for a ramp reaches its site one commit before the other sites' setpoints.
