# Batteries with a ramp limit

**Problem.** A [pool](pooled-dispatch.md) gives whole blocks to few sites, which a battery with a ramp limit takes long to reach. So every step moved all such sites. While building
the alternative I found the opposite defect: a correction, and a step under 0.25% of the rating, gave the largest sites their whole range, whatever their ramp.

## Options

| Option | Outcome |
| --- | --- |
| Blocks as in a pool | Reasoned only. With a fraction f of the sites at their rating, the others need 1/(1-f) times as long for the next step. |
| Blocks of what a site ramps in 0.1 s | Reasoned only. They help only while the target is below such a block, which is 1% of the rating at 10% a second. |
| A site keeps its setpoint within a band, and the furthest behind move to their proportional parts | It cannot work. The differences must sum to zero, so after one step every site would move. |
| The same, but they move to the other edge of the band | Built. Sites report their ramp in the status. |

`SplitPooled` divided the first hour of RegD, at 24% of the rating, among 4,000 sites with a sigma of 0.5. Each cell has the sites that move for a value, and the p50 and p99 of the longest ramp in ms.

| Ramp | Proportional | A band that takes 0.2 s to cross | 0.1 s, chosen |
| --- | --- | --- | --- |
| 5% a second | 99%; 96, 369 | 68%; 181, 370 | 81%; 111, 370 |
| 10% a second | 99%; 48, 185 | 48%; 165, 279 | 68%; 90, 185 |
| 50% a second | 99%; 10, 37 | 13%; 201, 230 | 23%; 100, 126 |

Settling matters more than traffic, so the band is the narrower one. Above half of a site's range there is none: the sites that run behind could not take over from those that empty first.

## Corrections

1,000 real sites with ramps of 10 to 20% a second followed orders of 10, 10.45, 11.5 and 12 MW, and then the controllers of 300 were killed. Each row is one run.

| Build | Worst settling | Longest time off target after the kill | Verdict |
| --- | ---: | ---: | --- |
| a6bdb883 | 3,503 ms | 3.9 s | Three violations of tracking |
| Bands, and a correction gives a site at most the width of its band | 527 ms | 4.8 s | One |
| Also the sites with the most room go first | 512 ms | 2.0 s | Pass |

The second row was my wrong guess. The killed sites' commands end at many different times, and each of those small corrections chose the same largest sites.

Fleets of every size have bands, because their corrections need them too.
