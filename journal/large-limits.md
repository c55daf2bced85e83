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
each confirmation as its status arrives, so enforcement waits for no second division.

## Costs and what remains

- A new limit below a running order takes 2.5 s to reach 250,000 sites. Until the last slices, dispatch moves the order to the sites that still lack an allowance.
- The entry that saves the first fleet limit takes about 80 ms, because it gives every site a row and an envelope.
- A new limit still takes a pass over the fleet. Its entry also reviews the deliverable reserve of every limited site, which is saved state,
  so an incremental index alone would gain only a constant factor.
- Not built: a higher threshold for small raises. While silent sites return, each division raises the others by about 10%, which no useful threshold stops.

## Orders under a large limit

At 68ca770d, 250,000 real sites were not enforced within 10 s, and orders took up to 17.6 s. One site machine stalled meanwhile, so the question was the center's part.

- **The figures overstate it.** An order that has not settled counts until a successor is met, and 31 s of the limit's window had orders beyond the limit. With 1,000 sites the same load is "off target" for 6.5 s, and its worst order takes 0.14 s.
  The 20.7 s around the stop are probably such an order, which the stop of 20 s overtook: the slowest site rested after 3.5 s. The median of 3.4 s under the limit is real.
- **Each order moves most sites.** An allowance is 15% of a site's rating, and the last tenth of the limit lies with the many small sites. Of 30,000 synthetic sites, an order moved up to 5,000 without the limit, and up to all with it.
  The real sites applied 14.8 million envelopes in those 50 s, of which about 3 million were due as renewals. **That is the center's part, and it is open** (`TestKnownIssueOrderUnderALowLimitMovesMostSites`).
- **The slices are sound.** With the pacing of 250,000 sites in virtual time, a first limit is enforced after 2.8 s. After a change of the leader or of the limit within that pass, it takes as long again. An order or a stop does not delay it.
- **Moves were too slow**, for [a sale](bugs/limits/sale-under-large-limit-starts-late.md) and for [orders](bugs/limits/large-move-leaves-allowances-unassigned.md). With 30,000 synthetic sites at that pacing, one move kept
  the limit below 95% for about 5 s, and for about 2 s after the two changes (one run each). The shorter pause gains 1.8 s of that.

`benchmarks/synthetic-limit-250000.yaml` has only orders that fit. These are **synthetic sites**, on 28 of 32 virtual EPYC cores, alternately before and after those changes.

| Build | Withheld by the host, core-seconds | Enforced after, s | Median order, s | Worst order, s |
| --- | --- | --- | --- | --- |
| Before | 13, 147, 701 | 6.3, 7.0, 11.4 | 0.32, 0.85, 5.8 | 2.1, 8.5, 22.1 |
| After | 1, 302, 1,755 | 6.7, 8.2, 12.5 | 0.31, 1.9, 14.6 | 2.7, 9.3, 31.7 |

The results follow the host and not the build, so **these runs show no gain**. On a quiet host the limit is enforced in time, with a worst order of 2 to 3 s. The fan-outs leave no slack for a slow one.

| Option | Outcome |
| --- | --- |
| Give few sites their whole rating, as a pool does | Not built. It would end those fan-outs, but a region's order, a demand limit and a recharge would then each wait for a move. |
| Move at most a tenth of the limit at a time | Reasoned only. Each step sends every site an envelope. |
| Do not restore the proportions in a large group | Reasoned only. A region's order would more often wait for a move, which took 5 to 7 s in virtual time. |
