# Alarms and reports that stated what did not happen

## `order_missed` for orders that were all met

Alarms were evaluated on a fixed period of 1 s. Orders at 1 Hz that arrived 70 ms before each evaluation were always in
flight, so 30 evaluations in a row saw a miss.

| Option | Result |
| --- | --- |
| Accept the target of the previous evaluation too | Rejected by reasoning: it covers at most one order a second. |
| Excuse sites whose acknowledgement is in flight | Rejected by reasoning: the same phase would then hide a fleet that really misses every order. |
| Another fixed period | It only moves the fault to that period. |
| A random period from 0.75 to 1 s | Chosen. No evaluation is later than before, and there are 14% more of them. |

The fixed period had hidden a race: the standby report's records are saved every 500 ms on the same ticks, so a deficit
was nearly always in the report before its alarm. A read of the report now saves an observed deficit first. A client that
reads the report as soon as it sees the alarm missed the deficit in 1 of 4 runs on real processes without that, and in 0 of 4 with it.

## 21 revisions of one alarm

Each forecast of a call's shortfall differed by a few Wh, and each was a revision. A quantity must now move by 5% from the
last saved message. The live message stays exact, and so does `reserve_deficit`, whose peak the standby report shows.

## The standby report

**Called** showed the lowering of the commitment, which is a call's whole energy from its start. Subtracting the undelivered
energy of active calls is not enough (reasoned): after an early end the commitment returns only as shares are confirmed, and
the row keeps the maximum. So the leader lets the figure rise only with delivered energy. A leader that started in those
seconds had no earlier figure, and took the lowering. The saved calls cannot replace it: the state did not say how much of
an earlier refill was outstanding when a call began. So from cluster version 6 a refill saves the delivered energy, once
when the first of a run of calls starts and once when the last ends. A new leader continues from that.

**A recovery** clears every confirmed share, and the report showed a deficit of the whole commitment, although no site had
lowered a floor. The leader now records nothing while the saved shares of sites that have not answered explain the deficit.
Waiting without a limit would hide everything behind one dead site, so after 30 s those shares count like an expired
site's, and the row is `uncertain`.

The alarm `reserve_deficit` had the same fault, and now uses the same sum. Delaying it would have hidden a real loss in those
seconds. The unheard shares appear in `reserve_uncertain`, which is true of them. The test also showed `reserve_overrides_orders`
for the whole commitment, although the leader waits a lease period before it charges. It leaves out those shares during that wait.

## OpenADR

Nothing shows that a deleted event prevailed, so the poll saves that an event was outranked at its end. It does so before it
fetches, because the same poll can bring the deletion. An extension of the event is judged again.

An event without a report may have run before a recovery, or have arrived in the outage. It runs, with a warning. The state
has no time of the recovery, so the warning is for the events of the first list in a recovery epoch.

A client that waited 10 list requests, about 7 s, for a call's report sometimes missed it. The report was right, and took 5.4 to
7.4 s in 10 runs: the readings' delay, up to 2 s until the next metering, and a poll. Metering every 500 ms was tried and undone: the
release tests then see an archive's unmetered call change from 61 to 62 Wh before they compare it.

## Steps back

The state keeps only the newest step back, which settlement needs until the repeated intervals are stored. The API refuses a
second one until then, and any during an upgrade from before cluster version 4. Both checks precede the log, so no entry
changes its effect. A list of steps would avoid the wait, for a new stored format and a case that needs two faults of the
clocks.
