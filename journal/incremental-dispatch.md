# Dispatch and leases that grow with what changed

## Problem

At b11ac84 every scan described every site, solved every interval, and compared every timetable and lease, under the
node's lock. A scan of 250,000 sites takes about 80 ms, so scans were spaced by 2 µs for each site, and a correction or an
acknowledgement waited up to half a second. Every request gave every site an envelope. Renewals were 71% of the log.

The leader also answered the known changes of silent sites only half a round trip ahead, which left the tolerance for 5 to
75 ms at a time (step-lapses.md).

## Design

- The leader keeps a compact input for each site, with the timetable at which it counts that site: its setpoints, or its
  statement. Each region keeps the sum of those timetables as a step function.
- An input is rebuilt when the site's status or responsiveness changes, when an entry touches it, or when its timer fires.
  A sweep also rebuilds every input once a second. That is how the results of allocation, raises and escrow reach
  dispatch, and it bounds the effect of a missed notification.
- **One rule corrects everything.** At the start of each interval, and at each step of the sums within the next second, an
  error beyond the deadband is removed from that time on. A lease end, the end of a recharge and a lost site are all
  steps of the sums.
- A correction passes a window of 256 sites to the unchanged dispatcher, with one fixed element for the rest of each
  region. The window may use only the first tier. It grows fourfold until it suffices, and only the whole scope may use
  later tiers.
- A region is replanned from the first time at which its targets differ from those of the previous round. A refused or
  repeated request differs nowhere. A saved request that moves nothing goes to one site in each region, because an order
  counts as enforced only once a site has acknowledged it.
- Leases examine changed sites and fired timers only.
- Entries code runs of consecutive sites, times as differences, and no boot ID for a renewal in the same boot.

## Options that were not built

| Option | Why not |
| --- | --- |
| A full pass over compact inputs for each correction | Simpler, but a lease end every 10 ms would be 100 passes a second. |
| One target interval for each stated change | The work is sites times changes, and each new order would pay it again. |
| Sums of headroom for each tier | They would save the pass under an infeasible target, but differ in every interval. |
| Renewal sequences as differences | They save 0.4 bytes for each site and second, but a repeated entry would apply twice. |

## Costs and limits

- A correction takes the cheapest sites of its window, not of the fleet. The next split, within a minute, repairs that.
- Three cases still pass over the scope: a target that the first tier cannot meet, the slices of a new split, and an order
  or signal that competes with sold energy. A pause of 0.4 µs for each visited site bounds their share of a core.
- A site's saved setpoint can lag a change in its timetable by one sweep, so readers evaluate the timetable.

## Wrong guesses

1. **A returning site can keep its saved timetable.** That was its statement, with its old lease end. The others made up
   for it in time, but five rows of `TestDeliveryDuringFaults` that allow no miss had one of 0.2 s.
2. **A negative upper limit means a forced recharge.** Charging against an order also sets one, and then lost its setpoint.
