# A limit on a large fleet

## Problem

An independent tester (a model) set a fleet limit on 250,000 real sites. The leader held its lock for 1 s in 3, most divisions sent every site a new
allowance, and thousands of sites fell back. Moving the division itself to a goroutine left two costs under the lock: describing all sites, and applying
one entry with all grants. Each new limit also indexes all sites again.

## Changes

The figures are from `BenchmarkDivideFleetLimit`, `BenchmarkApplySiteLimits` and a profile of ideal sites in virtual time, on three cores of a busy machine.

| Change | Before | After |
| --- | --- | --- |
| A round describes 65,536 sites, and the trades take a round of their own. | 65 ms | At most 29 ms |
| An entry has at most 16,384 grants. | 270 ms | 58 to 71 ms, because each entry sums all rows again |
| That sum uses scalars. The compiler keeps an array of two in memory. | 58 to 71 ms | 14 ms |
| The index takes its small lists from shared allocations, and no map is keyed by a limit's number. | 14.6 s for 4,000 new limits | 6.2 s |

Slices go out at 100,000 grants a second, and the next division waits for 10 µs a site after the last. A fleet thus gets at most 50,000 allowances a second on
average, which is about its rate of renewals. A burst made sites silent. They then counted at their rated power, and the next division moved everybody again.
A standby call and the renewal of grants before a step are not paced.

A run with 250,000 real sites and a limit of 15% showed no fallback, but the limit was enforced only after about 26 s. Under so low a limit, each order moves
every site, so the leader was behind. Its lease rounds are then up to a second apart, and a division needed over 20 of them (inferred from the code).
A slice now grows with the time since the previous round, to 65,536 grants or 131,072 described sites. Above 65,536 limited sites, a lease round also saves
each confirmation as its status arrives, so enforcement waits for no second division. No run of real sites has confirmed these two changes.

## Costs and what remains

- A new limit below a running order takes 2.5 s to reach 250,000 sites. Until the last slices, dispatch moves the order to the sites that still lack an allowance.
- The entry that saves the first fleet limit takes about 80 ms, because it gives every site a row and an envelope.
- A new limit still takes a pass over the fleet. Its entry also reviews the deliverable reserve of every limited site, which is saved state,
  so an incremental index alone would gain only a constant factor.
- Not built: a higher threshold for small raises. While silent sites return, each division raises the others by about 10%, which no useful threshold stops.
