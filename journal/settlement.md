# Settling trades against meter registers

## Problem

Nothing proved what a trade delivered: an order's `run` sums reported power, not meters. Loading a price again changed
the revenue of past months. Trades start at any millisecond and overlap, but totals have 5-minute resolution, readings
are kept for 7 days, and the control state keeps 10,000 ended orders and kept only the newest value of a signal.

## Where the energy comes from

Only the chosen option was built. The others were rejected by the estimates given.

| Option | Verdict |
| --- | --- |
| 5-minute totals, prorated | Credits a 6 s order with 2% of whatever the interval held. |
| Readings, at each request | A site's day takes 18 to 31 ms, so a month of 4,000 sites takes over 30 minutes of CPU. The readings expire before the month can be closed. |
| Store each site's part of each trade | At one order a second, this is larger than the readings. |
| **Store one line for each trade and interval, by region** | Chosen. A report reads lines, and meters at most three outdated intervals itself. Rows by site need readings only where the trade starts and stops. |

The cost of the choice: rows by site become estimates after 7 days, and a closed month does not freeze them.

A register at a time is the totals up to the end of its interval, less what the readings show after it. Counting forward
from the interval's start would give the energy of an earlier gap to the interval's last trade.

Linear interpolation would move, on average, a third of a second of energy across each step, which is 11% of a 6 s order.
Readings have the power at both ends of a gap, so the time of one step can be solved for. On 12 real site processes with
five overlapping trades and a cut, each site's parts added up to within 2 Wh of its battery's own history (96 to 791 Wh).

## What failed

- **A flag did not clear.** An interval is metered again when a fingerprint of the fleet's totals changes. The fingerprint
  ignores the running interval, or one dead site would cause a pass over the fleet every 10 s. In the first real run the cut
  began at an interval's end, whose register needs the next interval's first reading. A reading now also counts in the
  interval that ended up to 5 s before it.
- **Two steps between two readings.** The real test first started a regional order 1 s after the schedule. The sites of that
  region were then up to 8 Wh (2%) short, and the others within 2 Wh. Two readings cannot resolve two steps, so the test
  demanded more than the data holds. It now starts that order after 3 s, with the same 3 Wh tolerance, and the manual
  states the limit. A reading at each change of setpoint would remove it.
- **A site's parts did not add up.** Each trade was first divided among sites by their energy over its whole run. Region
  totals were right, but in 20 real runs single sites were off by up to 11 Wh, because their fractions vary over time.
  Rounding was the wrong guess: largest-remainder rounding did not cure it. Shared intervals are now divided segment by
  segment, and 10 of 10 runs were within 1.8 Wh. Each costs a pass over the fleet, so a report limits their number.
- **A closed month read `in_progress`** after a restore onto nodes with an earlier clock. A closed month now counts as ended.

## Where a closed month is kept

In the control state, 40,000 rows of earnings a month would lengthen every checkpoint, during which no order is applied.
So the statement goes to the record store, under a kind that retention skips, and the control log then commits its SHA-256.
That entry decides between concurrent attempts and is audited. A backup copies the control log first, so it never has a
digest without its statement.

## Measurements

`go test ./internal/simulation/runner -run TestMeasureTimings/settlement -v -timing-sites N`, on a shared 32-core machine
with a load average of 40 to 230. Each cell is the median (maximum) in ms, of 5 commands or 25 orders. The order had no
overlap, and had run for about a minute. The closed months had a row of earnings for each site, but no readings and no trades.

| Command | 4,000 sites | 4,000 sites again | 40,000 sites |
| --- | --- | --- | --- |
| `settlement show` | 47 (57) | 71 (75) | 2,561 (2,714) |
| `--by interval` | 44 (63) | 54 (84) | 1,918 (2,720) |
| `--by site --csv` | 78 (83) | 117 (133) | 3,216 (4,087) |
| `settlement close` | 98 (101) | 190 (206) | 608 (701) |
| `earnings --csv` of a closed month | 67 (79) | 117 (141) | 520 (527) |
| `settlement months` | 21 (24) | 29 (37) | 22 (34) |
| An order until enforced, without reports | 98 (249) | 123 (202) | 98 (1,549) |
| The same, during back-to-back reports by site | 117 (315) | 133 (206) | 113 (633) |

Continuous reports thus added 10 to 19 ms to the median order. `BenchmarkMeterInterval`, with a full hour of readings on
disk, takes 0.34 ms for each site and interval, of which decoding chunks is a third. For 40,000 sites that is 14 s of CPU,
so a report on a running trade can exceed the 10 s request timeout on a voter with 8 cores. Decoding only the six columns
that settlement needs is the next step.

## Boundaries and the cost of a report

Registers are read every 2 s. At a trade's start and end they are interpolated, which is exact for one step of power
between two readings. Steps that are closer together can shift up to 2 s of energy across the boundary. Signals are
settled by their mean over each 10 s.

The leader stores each trade's result for every 5 minutes, and these are kept as long as
energy totals. Rows by site are computed from readings, which are kept for 7 days by
default. After that they are estimates, flagged `incomplete`, that still add up to the trade. Export them before then.

A report by site, or one that includes a running trade, reads every site's meter. That takes about 0.1 s at 4,000 sites
and about 3 s at 40,000, on a quarter of a 32-core voter. Each shared interval adds another such pass.
