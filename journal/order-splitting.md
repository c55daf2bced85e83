# Order splitting

## Problem

A new order needs setpoints that sum exactly to it. A correction, after a site falls silent or reaches its floor, should
send few envelopes. Both are on the path from order to delivered power. Only the chosen options were built
([timings](share-placement.md#planning-time)); the others were reasoned about.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which sites take a new order? | All, in proportion to room. A silent site then withholds only its small part. | The fewest sites. It sends fewer envelopes, but each undetected outage costs a full rated power. |
| How is the sum made exact? | 128-bit products, with each remainder carried to the next site. One pass, under 1 W of error for each site. | Largest remainders need a sort. Floating point needs a repair pass. |
| Which sites take a correction? | The largest rooms, grouped by bit length. Rooms in a group differ by less than a factor of 2, so a tier uses at most twice the least number of sites. | A sort is exact but not linear. A new split changes every site. |
| When is a correction made? | Beyond a deadband of 1/8 to 1/5 of the delivery tolerance. | Always. Every small change of a site's range would then cause a log entry. |

Corrections accumulate on the largest sites until the next `Split`, and can make one charge while others discharge.

The choice of sites is one function argument, `selectFunc`. Ordering by opportunity cost can be added there or in the list of
tiers, without changing how scopes are formed.

## Thresholds

A site whose round trip exceeds twice the shortest by 250 ms (1 s at 100,000 sites) keeps its setpoint until the sustained ranges of the others are used up.

| Function | Starts from | Result |
| --- | --- | --- |
| `Split` | Preferred power | All sites move in proportion to their room. The sum is exact to the watt. |
| `Adjust` | Present setpoints | No change while the error is within 0.25% of the order, or 0.005% of the scope's summed available range if that is more. Otherwise the sites with the most room remove it. |
