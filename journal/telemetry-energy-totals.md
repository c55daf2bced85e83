# Energy totals that do not depend on arrival order

## Problem

After a cut the live reading arrives first and the backlog later, perhaps twice and through another node. Meters dip,
reset and wrap. Readings are lost with a wiped disk, and a node's wall clock can step. Lifetime totals must equal the
meters, and 5-minute totals of sites and of the fleet must add up to them (T2, P6).

## Options

Only the last was built. The others were rejected by a counterexample on paper.

| Option | Counterexample |
| --- | --- |
| Difference from the previous arrival | A backlog looks like a reset. |
| Maximum less minimum of each epoch | One unmarked zero counts the meter's whole lifetime, permanently. |
| Last register of each interval, differenced by the query | A clock step reorders intervals and gives negative energy. A running maximum repairs that, but must read from the site's first day. Fleet totals must read every site. |
| Runs of consecutive sequence numbers, with the registers at both ends | Chosen. |

Runs are needed anyway to detect duplicates without a disk read. When two runs join, the difference between their ends
is added to an interval. The energy between runs is a pure function of the run list, so an insertion subtracts the old
value and adds the new one. Each change is a signed addition, which the fleet total receives too.
The usual live reading changes no gap and skips that computation.

## Wrong guesses

- The first design for gaps sorted the ends of all runs by register and paired each start with the preceding end. An idle
  battery breaks it: with runs [V, W], [W, X] and [X, Y], ties can put the end at W directly before the start at X, which counts
  X - W twice. Treating runs as register ranges and counting only uncovered ranges has no such case.
- Expiring runs with their readings looked natural, but a site restored from an old disk would then have its energy counted
  again. Runs are kept regardless of age, up to 1,024 a site (104 bytes each). Refusing readings at that limit would lose
  the data of a site in a crash loop, so the least recently extended run is evicted instead.

## Evidence

A property test draws histories with restarts, losses, dips, resets, idle periods and clock steps, then repeats, rebatches
and permutes them. It compares readings and all totals with an oracle that reads the history in order. 5,000 cases passed.
Four mutations were tried, and each failed at least two tests: no duplicate check, no epoch check, no retraction of gap
energy, and the fast path taken although a gap follows.

## Limits

The store does not know a site's rated power and relies on the site to mark dips and resets. An unmarked dip cancels inside a
run, but not at the edge of a permanent gap. The energy of a permanent gap goes to one interval and is not interpolated.
