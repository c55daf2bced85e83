# Plans on the live cluster

**Problem.** Planning 4,000 sites takes far longer than an order may wait, and needs a month of history that a new leader lacks.
Only the chosen options were built; the others were reasoned about.

## What is saved

Whole plans in the log would add 96 slots for each site every minute, ahead of orders. With nothing saved, every site would stop
at a failover, or keep the setpoint of an order that has ended. The log holds the present slot only: setpoint and demand limits.

Raw readings last 7 days, less than a billing month. The 5-minute totals therefore gained a load sum and count, from readings that
are already deduplicated. The replanner is a cache over them. A returning site's backlog arrives after its live readings, so a
gap makes it reread that site 2 minutes later. A test requires a running and a new replanner to give equal schedules after such a gap.

The planner treats the running slot as whole. A new setpoint each minute would deliver only 1 - (14/15)^15 = 64% of a
slot's energy, so the setpoint is fixed for the slot, unless a floor or a saved input changes. Limits and costs are refreshed.

## Orders against peaks

A site's demand limit overrides its setpoint, so that it holds between rounds. An order must still win. Dispatch uses spare
energy, then all energy, then room above the demand limits, and suspends the limit only at the sites of that last step.
Costs are rounded to 256 classes, so a counting pass replaces a sort and equal sites share an order. Reserve costs are
rounded to powers of two: the allocator fills the cheapest class first, and exact costs would let noise decide.

## Measurements

The machine had 32 shared cores and a load average of 100 to 360. Its noise exceeds the effects.

4,000 sites in 8 processes, 257 orders in 65 s across a slot boundary, alternating runs, no violation in any:

| Pair | Delivery p50 / p99 with plans, ms | Without | Center cores with / without |
| --- | --- | --- | --- |
| 1 | 30 / 85 | 40 / 147 | 2.21 / 2.01 |
| 2 | 89 / 447 | 115 / 427 | 1.93 / 1.84 |
| 3 | 112 / 522 | 129 / 600 | 1.93 / 1.82 |

No increase of latency shows, but one of a few milliseconds would not. A replan took 0.11 to 0.91 s in these runs.

| Benchmark, 4,000 sites | Result |
| --- | --- |
| Planning one order without / with schedules (`BenchmarkOrderWithSchedules`) | 0.8-1.0 ms / 1.3-1.7 ms |
| `dispatch.Split` without offers, before / after they were added | 126-250 µs / 118-195 µs |
| Replan on 8 workers (`BenchmarkFleet`) | 33-64 ms |
| First plan of a new leader, 32 days of history, disk reads excluded | 0.66-0.86 s |
| Fleet earnings of 30 days, disk reads excluded | 1.3-1.8 s |

The last figure is why a node reuses a fleet report.

## Wrong guesses

- Earnings first billed whole demand charges, as `zephra bill` does. A 400-site demo then showed savings of 49,243 after
  one minute. Demand charges now accrue with the metered part of the month.
- The history checker rejected peak shaving in fallback as power without a lease. A 60 s cut with a tariff showed it; the 6 s
  cut of the small scenario did not.
- A report's staleness first came from calendar time, which a clock step can understate. It now uses the bound of stored readings.

## The resulting behavior

The leader plans each site that has a tariff or prices: every minute, and starting within a second of a change or an election.
It uses at most a quarter of its cores and plans outside the node's lock. Slots are 15 minutes, or 5 where prices vary that fast.
Without a tariff a site only trades, and rests in an interval without a price.

| Event | Behavior |
| --- | --- |
| No order | The envelope has the planned setpoint and a demand limit, which the site holds against its actual load. |
| Order | It sets the summed power of its scope. Sites leave their plans cheapest first. Energy kept for a client's peak goes last. |
| A charge order exceeds all room under the demand limits | The order wins, at few sites, and `zephra terms show` marks them. So does an order below the power that peak shaving needs. Import and export limits still hold. |
| The reserve lacks charge | Sites that can add to it charge instead of following their planned setpoints. |
| Failover | Sites keep their plans while the new leader rebuilds forecasts and peaks from 32 days of telemetry. |
| No plan can be computed | After two slots, or 2 minutes after a failover, sites rest and keep their last demand limit. |

In fallback the site holds the lowest demand limit of its plan's next hour, and afterwards recharges what it used.
It never discharges more than its load. A restarted controller knows no limit until its first envelope (S3).

Under a demand ratchet, a plan does not shave what earlier peaks already bill, and counts what a new peak would cost in later
months. A new leader reads the earlier peaks of 2 in 64 sites for each replan, so it can take half an hour to know them all.

Tiers enter at the marginal rate of the month's projected usage. Plans ignore minimum charges,
and count on no net-metering credit for battery exports. They charge for sold energy.
