# Dispatch and leases that grow with what changed

## Problem

At b11ac84 every scan described every site, solved every interval, and compared every timetable and lease, under the
node's lock. A scan of 250,000 sites took about 150 ms on a busy host, so scans were spaced by 2 µs for each site, and a correction or an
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

## Ramps

[Staying on target](staying-on-target.md) has since changed the sizes below.

Two sites never switch together. Envelopes differ by the link's jitter or a lost packet, and timetables by the error of two
clock estimates, about 20 ms. Any excursion restarts the settling time, so saving a raise and its compensation in one entry
would not help: traces showed 25 to 230 ms between the two sites. A forced change beyond two thirds of the tolerance
therefore becomes steps of that size, 50 ms apart, which the one rule above makes up for.

| Change | Ramp |
| --- | --- |
| A raise starts a recharge | The setpoint ramps to the recharge power, and the raise is saved at the last step, up to 0.8 s later. |
| A recharge reaches its floor | The setpoint continues it, and ramps down. |
| A lowering ends a recharge | The same, saved just before the lowering. |

A change too large for 10 steps (a raise) or 50 (an end) stays one step, whose error is larger but shorter. A ramp suspends
the site's demand limit, which the recharge ignores anyway. Controllers of b11ac84 follow only six changes of a timetable.

## Measurements

The host's 32 cores had a load average of 60 to 130, so times vary by a factor of two. `BenchmarkRounds`, 250,000 sites,
three runs; the first column is one run of the code before this design:

| ms | Before | Plan | Encode | Decode | Apply |
| --- | ---: | ---: | ---: | ---: | ---: |
| Scan without a change (one run) | 149 | 0.04 | | | |
| Order for a tenth of the sites | | 5 to 6 | 2 | 2 | 1 to 2 |
| Fleet order | 144 | 21 to 43 | 5 to 10 | 4 to 9 | 5 to 7 |
| With plans | | 27 to 56 | 7 to 12 | 7 to 11 | 5 to 7 |
| With plans and a known end | | 46 to 81 | 16 to 32 | 16 to 27 | 5 to 9 |

Reading a fleet order's inputs by site index, and not by region, took its planning from 34 to 58 ms to the figure above,
in alternating runs. The roofline is memory: an order moves about 200 MB, or 20 ms at 10 GB/s.

With an order every 2 s and 1,200 sites, the log takes 2.4 bytes for each site and second, and took 5.7. That test's boot IDs
have one byte, which favors the old format. At 100,000 sites on separate machines, planning took 3.8 µs for each site and
second, most of it cache misses on the records of changed sites, and a follower decoded and applied in 0.4 µs.

**Settling still misses 1 s at p99.** Both benchmarks were scaled to 1,000 sites, and the market to 110 s. No run had a
violation. The tolerance is then a quarter of that at 4,000 sites, while the sites are as large. At 4,000 sites the link's
relay was overloaded on this host, so there is no result.

| One run each | Three failures, p99 | Market, p99 | Market, error energy | Market values over 0.9 s from a raise without a ramp |
| --- | ---: | ---: | ---: | ---: |
| Stated changes ahead of time | 1.6 s | 2.8 s | | 6 of 11 |
| Ramps | 1.6 s | 3.2 s | 0.29% | 7 of 12 |
| Also under a demand limit, and for lowerings | 2.6 s | 3.0 s | 0.25% | 0 of 7 |

What remains in the traces:

- A site that churn cuts off around its Confirmation apparently lapses, while the leader counts the step. One such site kept the
  three failures 190 kW off for several seconds in every run. That doubt is inherent (step-lapses.md).
- One step of a silent site beyond the tolerance cannot be ramped, nor can a raise under a target near zero.
- The lease ends of a cut region were made up for up to 0.35 s late in two of three market runs. The cause was not found.
- Ramp steps of 200 kW overlapped for about 10 ms, and one error of 450 kW lasted 2 s for an unknown reason.

## Options that were not built

| Option | Why not |
| --- | --- |
| A full pass over compact inputs for each correction | Simpler, but a lease end every 10 ms would be 100 passes a second. |
| One target interval for each stated change | The work is sites times changes, and each new order would pay it again. |
| Sums of headroom for each tier | They would save the pass under an infeasible target, but differ in every interval. |
| Renewal sequences as differences | They save 0.4 bytes for each site and second, but a repeated entry would apply twice. |

## Costs and limits

- A correction takes the cheapest sites of its window, not of the fleet. The next split, within a minute, repairs that.
- Three cases still pass over the scope: a target that the first tier cannot meet, the slices of a new split, and, once a
  second, an order or signal that competes with sold energy. A pause of 0.4 µs for each visited site bounds their share of a core.
- A site's saved setpoint can lag a change in its timetable by one sweep, so readers evaluate the timetable.

## Wrong guesses

1. **A returning site can keep its saved timetable.** That was its statement, with its old lease end. The others made up
   for it in time, but five rows of `TestDeliveryDuringFaults` that allow no miss had one of 0.2 s.
2. **A negative upper limit means a forced recharge.** Charging against an order also sets one, and then lost its setpoint.
3. **A site recharges at the lowest power that it reports.** Under a demand limit it reports none, and recharges at its
   rating. That hid most raises of the market from the prediction, before this design too.
4. **A request arrives once.** A client's repeat overtook the ramp of the first, so both now wait for it.
5. **The sample at a call's end is like any other.** It stands for up to a second, and a site that stopped 16 ms early cost
   the estimate 1%. A sample now precedes each known change by 0.1 s.
