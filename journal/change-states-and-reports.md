# States of changes, and what reports say when they do not know

## The problem

A trial of 74a05a9 as a new user found answers that were wrong although no promise was broken. A change read `enforced`
after it had been overwritten. An order that mostly exported was listed with -1.6 MW, its last instant. The standby
report showed the future as an outage and a raised commitment as a breach. The console turned `1,5` into 15 MW.
The options below were compared by argument. Only the chosen ones were built, and none was timed.

## Overwritten changes

| Option | Result |
| --- | --- |
| Compare the change's values with the present ones | Results would have to keep their changes, up to 14 MiB each, and a value that was changed and changed back would revive an old change |
| Keep the last writer beside every value | Touches every kind of state, and still needs to know which values a change wrote |
| Each result lists what it wrote, as a field and ranges of sites or price intervals; a read compares it with later results (chosen) | One rule for all kinds. The log drops old results first, so every later one is there. A read of an old key passes over the whole result log |

## An order's delivered energy

Telemetry has 5-minute totals, which are too coarse for short orders and lack a cut-off site until it returns. The fleet
series is in one voter's memory, and a restart loses it. So the state machine integrates the regional power that dispatch
entries already carried. Those entries exist only when a setpoint changes, so the leader adds one sample a second while an
order is active. Putting the sample in lease rounds would have saved that entry, but their period is too close to the length
of an outage to tell the two apart. A gap of more than 5 s is reported as unobserved and is not filled in.

Consecutive orders were closed as `replaced` because a start is applied before an end. Swapping the two would change what old
entries replay to, and would leave stored orders wrong. The reported state is derived from the closing time instead.

## Standby rows

Splitting a row where the commitment changes was rejected: a pending raise changes it in every round, and the utility expects
fixed intervals. A row has the commitment's range and a status instead, in new last columns.

The first version kept the running interval's full length and only left its future out of `unobserved_ms`. A client that subtracts
that from the length then counted the future as observed, which the crash test of the report caught. The row now ends at the present.

## Missing readings in earnings

Against the whole elapsed month, every site of a new fleet is incomplete for its first month, which hides the one that is.
The period therefore starts at the report's first reading. The cost: a report of one site does not see a gap at the start of
the month, although `period_minutes` shows it.

## The console

A second parser in JavaScript would work without a quorum, but could drift from the command line's. The console asks the center
to parse instead; a change needs a quorum anyway. The browser's number field was the cause of `1,5`: it drops a typed character
before any script sees it, so the test types keys and does not set values.

The click count of an event alone does not stop two quick separate clicks, and a delay alone does not stop a slow double click.
The console uses both.

The banner said "no valid response" because the local server retried for 15 s and the browser gave up after 5 s.

Readings hold no floors, and adding them would change the telemetry format. The site chart draws the floors that the page has
seen, and nothing for earlier times.

## Error text

Pebble reports a table of the wrong size and a damaged OPTIONS file as plain text. Treating every error that is not a system
error as corruption was rejected, because a newer format or a held lock would then set a healthy store aside. The store now
tests for each of the two conditions after a failed open. The YAML library reports unknown fields and the duration `0` as text
too, so the scenario parser walks the document against its types first.
