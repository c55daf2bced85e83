# Dating a reading after a delayed message

## Problem

One reading that was taken at a reconnect was dated 7.8 s early, before its predecessors. A node dated each reading
from the one message that the report echoed, as if that message had arrived at once. A Welcome or a Receipt that a cut
or a pause had held therefore moved the date back by the whole delay. Two gateway tests that hold either message for
3 s showed an error of 3.00 s. The history of the original run was not available.

## Options

| Option | Result |
| --- | --- |
| The middle of the round trip (reasoned only) | Halves the error. The date can then be too late, and the staleness of a reading from before a host's reboot rests on that date alone. |
| The arrival time (reasoned only) | Wrong by the same amount when the uplink holds the report. The first report cannot tell the two cases apart. |
| The best lower bound of the connection, widened by 1% for drift (chosen) | Fixes a held Receipt. It cannot fix a held Welcome, which has no predecessor. |
| Also return the readings as dropped while the only round trip exceeds 1 s (chosen) | The site sends them again as a backlog, one report later. No protocol change. |

## Two slow round trips prove no slow link

The first version accepted any bound after a second round trip. Of 98 completed runs of 4,000 sites on 8 overloaded cores, three then violated P5:
the second reading of one or two sites, taken while the fleet connected, was dated 1.08 to 1.28 s from its sample. The cause is derived from the source.
The delay must now last for 6 s. A test shows that rule, but those runs were not repeated.

## Left

A link whose delay stays above 2 s for 6 s after a reconnect still dates its readings early by that delay,
so the first can precede the last of the previous connection. No lower bound of that connection can be better.

## The causes that remained

Stored readings were still dated 5 to 7 s early after a pause of the center. That was [calendar time](calendar-time.md),
which took a delayed batch for a clock step. Two more paths used only the newest echo, so one delayed message dated
a live reading early by its delay: the status that a node publishes, and its conversion to another node's clock.
Both now use the best echo of their link, through the function that stored readings use. No threshold was added.
The leader's timeouts still need the newest round trip, so a record carries the difference.

## The first status of a connection

It has only one echo, so as a live reading it was early by the delay of its Welcome. One exchange cannot tell a late
Welcome from a late report, so every estimate from it is wrong in one of the two cases. Live and stored readings now
follow one rule: a reading is shown only once its connection's clock is known. The status still earns a lease at once,
and the site's answer to that envelope dates it, usually one round trip later.

Rejected, by reasoning: the site's wall clock, clamped to the round trip, is wrong for a skewed clock. The previous
connection's bound is missing after a restart, and loses 1% of the outage. Holding the status back delays the lease.

## Late records that looked like early dates

Two runs of 100,000 sites on separate machines reported 18 and 4 violations of P5, of 1.2 to 3.0 s, all for readings from
a mass connect. I traced the worst. Its stored date was on the site's 2 s cadence, but the site recorded it and its
successor within 38 µs of each other: the process of 1,000 sites had stalled for 3 s between reading its clock and writing
the history. The checker took the time of the record for that of the sample.

I first blamed the disk of the site machines, but the second run used tmpfs. Handshakes that fill the run queue are the
likely cause of the stall. A reading's record now holds the length of its step, and the checker takes the sample to lie
within it. A date more than 1 s outside that interval is still a violation.

## Connections that were slow for more than 6 s

An overloaded run of 100,000 sites had 85 violations of P5, of 1.2 to 1.8 s, in seven sites. I traced three. Each had
a new connection whose round trips stayed slow for 6 s, so the node accepted its bound, and stored a live reading or a
whole backlog with it. One site's next round trip was fast, and dated its older readings correctly. The sites' processes
were starved, but an overloaded gateway delays messages in the same way, so this was the product's fault too.

A stored date is final, and a reading can wait in the spool. Storing now waits 30 s for a fast round trip. A live reading
is still shown after 6 s, because the next one replaces it. The price is that a link which is always that slow stores its
first readings 24 s later, and offers its backlog that much longer. Correcting stored dates was rejected by reasoning: it
would move energy between settled intervals.

## A backlog that is newer than the last status

Two runs of 250,000 sites at bb6314f8 had 451 violations of P5 and one, while one machine of gateways was overloaded.
Stored readings were 1.2 to 18 s early. The first guess was a stale echo in a resumed session. The histories of five sites
pointed elsewhere: each wrong date lay among correct ones, two readings of one site had the same date, and
another had exactly that of its predecessor.

A node dates a backlog by each reading's age at the last status that it processed, and it raised a negative age to zero.
That assumed one ordered stream. With datagrams, a backlog can overtake the reports of its readings, and the stream can
deliver an old report after newer ones. The reading then got the date of that status. The two worst dates were within
0.2 s of an old reading's, and one of those old readings was confirmed in the same instant as the wrong one.

Such a reading is now dated forward from the status, less 1% for drift, and never after its arrival. An age that only the
wall clock supports is still raised to zero. Returning the backlog as dropped was rejected by reasoning: a site with one
corrupt sample time would send it forever.

`TestBacklogIsDatedAfterAnOlderStatus` has both orders of messages, and was 18 s early without the fix. That these orders
caused the runs' violations is inferred from the five histories, because gateways record no messages. The runs were not repeated.

## Trying to confirm that cause

Real sites behind [starved gateways](starved-gateways.md), whose passes took up to 16 s, had no wrong date: not at aedc7887, not at d5ba740b, and not with the fix above removed.
That last build ran twice without loss, with one of three gateways starved, and with all three starved while three regions returned from cuts. So the cause stays inferred.
It probably needs loss, which the machine could not relay at that size.
