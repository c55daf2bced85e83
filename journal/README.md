# Journal

Each file records one design decision: the problem, the options, the measurements and the mistakes. An entry describes
the code of its time. For the present product, start with [how Zephra works](../docs/architecture.md).

[bugs/](bugs) has one file for each bug that was found after 3c86fe0, or was open then: who found it, its cause, its fix
or why it stays open, its test and its cost. Each subdirectory is a subsystem, and each name is a subject. Entries cite a bug by the
ID in its file, which `grep -rw ops12-11 journal/bugs` finds.
Those files keep the states and test names of their time. Only [open-bugs](open-bugs.md) says what is still open.
[tests/faultload](../tests/faultload) has the load and the checker with which testers ran real clusters under faults.

## Families of bugs

- [out-of-service-stop](out-of-service-stop.md): A battery that ran while it was shown as stopped.
- [inverter-faults](inverter-faults.md): Slow read-backs, busy answers, local control and shared inverters.
- [displaced-shares](displaced-shares.md): Charging, or locked energy, beside free charge.
- [standby-call-claims](standby-call-claims.md): The energy of calls beside refills, raises and restores.
- [envelopes-and-power-ranges](envelopes-and-power-ranges.md): Timetables without contact, and true ranges of power.
- [settlement-ranges](settlement-ranges.md): A range for each row in place of heuristics for registers.
- [earnings-uncertainty](earnings-uncertainty.md): Unobserved time, restarts and past prices in earnings.
- [known-headings-and-market-layouts](known-headings-and-market-layouts.md): An importer that does not guess.
- [node-availability](node-availability.md): Certificates from a wrong clock, forwarding and floods of reports.
- [keys-after-a-recovery](keys-after-a-recovery.md): Revoked keys and reused node IDs.
- [settlement-after-a-recovery](settlement-after-a-recovery.md): Rows that depend on a lost clock step, scope or reach bound.
- [readings-after-a-recovery](readings-after-a-recovery.md): Sites send again what a backup lacks.
- [streams-and-exports](streams-and-exports.md): Events that survive a failover, and a cursor for late readings.
- [voter-memory-over-hours](voter-memory-over-hours.md): Where a voter's memory levels off.
- [stated-disks](stated-disks.md): Serving after a power loss without a voter that cannot start.
- [separate-random-streams](separate-random-streams.md): Seeds whose faults survive a change of the product.
- [renewal-slack](renewal-slack.md): Renewals every 4 s in a large fleet.
- [starved-gateways](starved-gateways.md): Prompt nodes call the sites of a late one.
- [testing-waves](testing-waves.md): What each wave of testers found, and how much of it a fix had caused.
- [authority-replacement](authority-replacement.md): A new root for a running fleet.
- [expiring-credentials](expiring-credentials.md): Alarms for certificates, and a lifetime for tokens.
- [false-alarms-and-reports](false-alarms-and-reports.md): Alarms and reports that stated more than was known.
- [operator-warnings](operator-warnings.md): What an operator is told before and after a change.
- [independent-check-of-the-final-code](independent-check-of-the-final-code.md): The same with the new features, a large fleet's paths and the upgrade.
- [independent-check-of-version-6](independent-check-of-version-6.md): The promises, checked under load after these fixes.
- [failing-seeds](failing-seeds.md): The kinds of seeds that miss a target, and the corrections of the checks.

## Reserve

- [escrow-form](escrow-form.md): Why there is one ledger, and why a share outlasts its lease.
- [ledger-rules](ledger-rules.md): Where the ledger is stricter than the rules.
- [lowering-evidence](lowering-evidence.md): Proving contact before a reserve is lowered.
- [lowering-in-flight](lowering-in-flight.md): A lowering that a later term commits in a split.
- [lowerings-by-effect](lowerings-by-effect.md): Treating any change that weakens a reserve as a lowering.
- [share-placement](share-placement.md): Choosing the sites that hold the reserve.
- [deliverable-reserve](deliverable-reserve.md): Counting only energy that reaches the grid.
- [charging-for-the-reserve](charging-for-the-reserve.md): When the fleet charges for shares, and what outranks that.
  **Partly superseded** by position.
- [contingency-charging](contingency-charging.md): The first design of that charging. **Superseded** by
  charging-for-the-reserve.
- [standby-call](standby-call.md): Spending the commitment for the utility.
  **Partly superseded** by several-calls.
- [several-calls](several-calls.md): Overlapping calls, and the limit on what they release.
- [call-periods](call-periods.md): Which call a refuted statement belongs to, across calls and leaders.
- [calls-beside-silent-sites](calls-beside-silent-sites.md): Whether a call counts a site that may be frozen.
- [site-clock-drift](site-clock-drift.md): Timing the steps of a ramp at sites whose clocks drift.
- [openadr-client](openadr-client.md): Following the utility's events through a failover.
- [standby-minima](standby-minima.md): The lowest reserve of each reported interval.
- [standby-cost](standby-cost.md): The yearly cost of the reserve settings.

## Dispatch and trading

- [groups](groups.md): Scopes inside regions, and when a site changes its group.
- [offline-delivery](offline-delivery.md): Parts of trades that sites deliver without a lease, as escrow.
- [site-statements](site-statements.md): Timetables, and what a silent site is taken to do.
  **Partly superseded** by step-lapses.
- [step-lapses](step-lapses.md): What a site does with a step that is never confirmed.
- [silent-site-dispatch](silent-site-dispatch.md): Suspending a setpoint without contact. **Superseded** by
  site-statements.
- [isolated-receipts](isolated-receipts.md): Why a node that is cut off extends no lease.
- [order-splitting](order-splitting.md): Dividing an order among sites. **Partly superseded** by pooled-dispatch.
- [order-fan-out](order-fan-out.md): Sending fewer envelopes for small or frequent orders.
  **Partly superseded** by incremental-dispatch and pooled-dispatch.
- [incremental-dispatch](incremental-dispatch.md): Corrections whose cost grows with what changed, and ramps.
- [round-format](round-format.md): Whether setpoints belong in the log.
- [staying-on-target](staying-on-target.md): Why power left a met target, and where an order spends its time.
- [many-intervals](many-intervals.md): Bounding a round with hundreds of known changes.
- [pooled-dispatch](pooled-dispatch.md): Moving only the sites that a step needs, and what that costs in wear and doubt.
- [claim-check](claim-check.md): Judging sales, forecasts and ranks over hours, without a model of the planner.
- [position](position.md): One list of all claims on energy and power.
- [firm-schedules](firm-schedules.md): Accepting schedules and setting their energy aside.
  **Partly superseded** by position and one-plan.
- [withheld-sales](withheld-sales.md): Ranking calls above schedules, and four causes of short calls and sales.
- [one-plan](one-plan.md): Replacing the greedy solver with one maximum flow.
- [plan-answers](plan-answers.md): Bounded refusals, purchases without a margin, the end of the network, and estimates of orders.
- [rising-floors](rising-floors.md): Short sales and calls, and wrong estimates, beside floors that rise.
- [regulation-signal](regulation-signal.md): Following a new value every 2 s.
- [capacity-awards](capacity-awards.md): Holding power and energy for a signal, and scoring it.
- [award-ranks](award-ranks.md): What an award yields to, and what yields to it.

## Replication and recovery

- [raft-runtime](raft-runtime.md): Threads, elections and gateways around the Raft library.
  **Partly superseded** by gateway-feed.
- [replica-restart](replica-restart.md): Restarting a voter whose disk may be old.
- [restart-witness](restart-witness.md): Skipping that procedure when the disk is current.
- [quorum-return](quorum-return.md): Where the time goes after a loss of the majority.
- [cold-start](cold-start.md): Admitting a whole fleet at an overloaded center.
- [calendar-time](calendar-time.md): Following the voters' clocks, and holding their steps.
- [failing-disks](failing-disks.md): Slow, full and corrupt disks.
- [full-disks-and-small-mtus](full-disks-and-small-mtus.md): Stopping on a full disk, and fitting a small MTU.
- [membership-changes](membership-changes.md): Replacing voters in two logs.
- [restore-and-forced-recovery](restore-and-forced-recovery.md): Starting from state that is older than the sites'.
- [backup-speed](backup-speed.md): The speed of backup and restore.
- [format-evolution](format-evolution.md): Tagged fields, the cluster version and state hashes.

## Network and scale

- [gateway-io](gateway-io.md): Batched reads instead of a goroutine for each connection.
- [gateway-feed](gateway-feed.md): A gateway that holds only its own sites.
- [status-streams](status-streams.md): Timeouts at the site's node, and only changes to the leader.
- [read-replica](read-replica.md): A second state, so that no read delays an order.
- [order-critical-path](order-critical-path.md): Parallel passes, and the first order of a new leader.
- [second-feed](second-feed.md): Two voters for each gateway, so that neither can delay it.
- [where-the-time-goes](where-the-time-goes.md): The phases of an order at full size, their limits, and the slowest orders.
- [ramp-bands](ramp-bands.md): Moving few batteries that have a ramp limit.
- [leader-lock](leader-lock.md): Bounded holds of the leader's lock, and routine statuses at a fixed rate.
- [leader-passes](leader-passes.md): Cheaper views, verdicts and rebalance entries, and the floor of a lowering.
- [leader-overload](leader-overload.md): Why a starved leader did not recover, and what a rebalance costs.
- [settlement-at-scale](settlement-at-scale.md): Metering only the inexact sites again, and what an interval costs.
- [overload-recovery](overload-recovery.md): The feedback that kept a late center late, and what ends it.
- [million-sites](million-sites.md): The periodic work that grows with the fleet: renewals, readings and settlement.
- [million-on-several-machines](million-on-several-machines.md): Where the time goes at a million synthetic sites, and why their leader stayed late.
- [frozen-leader](frozen-leader.md): A shorter timeout while heartbeats are regular.
- [slow-nodes-and-zones](slow-nodes-and-zones.md): Taking work from a slow node, and alternatives in another zone.
- [slow-gateways](slow-gateways.md): Orders that avoid a late gateway, or withdraw its steps.
- [site-placement](site-placement.md): Spreading sites over the gateways.
- [site-connections](site-connections.md): Handshakes, tickets and memory in a large fleet.
  **Partly superseded** by returning-sites.
- [returning-sites](returning-sites.md): The return from a cut, with and without a handshake.
- [succession](succession.md): Fetching the statuses during an election.
- [leader-takeover](leader-takeover.md): The first seconds of a large fleet's new leader.
- [late-renewals](late-renewals.md): What delayed renewals at 250,000 real sites.
- [site-standby](site-standby.md): The spare connection, under its earlier name.
  **Partly superseded** by site-connections.
- [datagram-transport](datagram-transport.md): UDP beside the TLS stream.
  **Partly superseded** by gateway-packets.
- [fan-out-window](fan-out-window.md): Sending to all sites without overflowing a queue.
- [gateway-packets](gateway-packets.md): Fewer and cheaper packets for each site.
- [reconnect-storms](reconnect-storms.md): Pacing many handshakes.
- [gateway-collapse](gateway-collapse.md): Why a late center stayed late.
- [zone-loss](zone-loss.md): Where the sites of a lost zone wait.
- [fleet-stop](fleet-stop.md): The last site after a stop of the fleet.
  **Partly superseded** by site-connections.
- [bad-peers](bad-peers.md): Bounding what a faulty site or node can cost.
- [bad-messages](bad-messages.md): Keeping one bad report from stalling a leader.
- [center-memory](center-memory.md): The center's memory for each site.
- [center-wakeups](center-wakeups.md): The threads that a small center wakes.
- [voter-cost](voter-cost.md): A voter's compression and memtables.
- [scale-limits](scale-limits.md): 100,000 sites, and what breaks beyond.
- [large-fleet-datagrams](large-fleet-datagrams.md): The cost of 100,000 sites on lossy links.
  **Partly superseded** by status-streams and gateway-feed.
- [overload-collapse](overload-collapse.md): Overloads that sustain themselves.
- [overload](overload.md): False splits, a leader's backlog of statuses, and a gateway's cost.
- [overloaded-cores](overloaded-cores.md): Failures when processes get too little CPU time.

## Sites and devices

- [site-commands](site-commands.md): Commands that are safe without a controller.
- [site-spool](site-spool.md): Keeping readings on the site's disk.
- [site-wakeups](site-wakeups.md): The CPU cost of a message at a site.
- [site-cost](site-cost.md): The cost of a simulated site, and starved site machines.
- [site-stalls](site-stalls.md): Why simulated sites stalled on separate machines.
- [sunspec-driver](sunspec-driver.md): Keeping the floors with a real inverter's timers.
- [measured-power](measured-power.md): Correcting power, device faults and the timer test.
- [meters-and-islands](meters-and-islands.md): Building meters, replaced batteries and blackouts.
  **Partly superseded** by untrusted-meters.
- [untrusted-meters](untrusted-meters.md): Slow, stuck and reversed meters.
- [meter-epochs](meter-epochs.md): Marking meter resets without a trustworthy disk.

## Telemetry

- [telemetry-disk-format](telemetry-disk-format.md): Storing a reading in a few bytes.
  **Partly superseded** by telemetry-at-scale.
- [telemetry-at-scale](telemetry-at-scale.md): Smaller log entries and paced checkpoints.
- [telemetry-energy-totals](telemetry-energy-totals.md): Totals that do not depend on arrival order.
- [telemetry-retention](telemetry-retention.md): Deleting old data without trusting a wall clock.
- [reading-dates](reading-dates.md): Dating a reading after a delayed message.

## Planning and money

- [tariff-and-series-files](tariff-and-series-files.md): Reading tariffs, loads and prices.
- [site-optimizer](site-optimizer.md): Computing a site's plan.
- [unseen-buildings](unseen-buildings.md): The load forecast, and savings on new buildings.
- [load-forecast](load-forecast.md): The first forecaster. **Superseded** by unseen-buildings.
- [live-plans](live-plans.md): Running plans on the cluster.
  **Partly superseded** by planning-on-followers.
- [planning-on-followers](planning-on-followers.md): Load histories that outlast a failover, and a smaller leader.
- [earnings-reports](earnings-reports.md): Reporting a month's earnings quickly.
- [settlement](settlement.md): Settling trades against the meters.
- [crediting-a-scope](crediting-a-scope.md): Telling a scope that carries an opposite trade from one that cannot deliver its own.
- [exact-settlement](exact-settlement.md): Dividing metered energy among signals, schedules and calls.

## Operators and access

- [nested-trades](nested-trades.md): One base power for dispatch, settlement and limits, checked against a reference model.
- [operator-stop](operator-stop.md): Stopping a scope without lowering a reserve.
- [power-limits](power-limits.md): Dividing a limit into allowances that hold without contact.
- [allowance-ranks](allowance-ranks.md): Giving allowances in the order of the claims, and the reserve that can pass a limit.
- [operator-request-outcomes](operator-request-outcomes.md): Saved, refused or unknown, across retries.
- [operator-reads](operator-reads.md): Site lists and totals without indexes.
  **Partly superseded** by read-replica.
- [change-states-and-reports](change-states-and-reports.md): What the API says when it does not know.
- [alarm-history](alarm-history.md): Storing and acknowledging alarms.
- [audit-log](audit-log.md): Where the audit log is stored.
- [web-console](web-console.md): A console without a build step.
- [console-corrections](console-corrections.md): Screens and answers that misled a new user.
- [site-import](site-import.md): Reading a spreadsheet of sites.
- [command-latency](command-latency.md): Command times in large fleets.
- [request-bodies](request-bodies.md): Bounding the memory of requests.
- [roles-and-site-list](roles-and-site-list.md): Restricted roles, and sorting the site list.
- [token-revocation](token-revocation.md): Revoking API tokens.
- [site-enrollment](site-enrollment.md): Issuing and renewing certificates.
- [credentials-after-recovery](credentials-after-recovery.md): Keeping revocations across a restore.
- [systemd-installation](systemd-installation.md): A trial of the deployment guide.

## Testing and measuring

- [fault-injection](fault-injection.md): Real faults without root.
- [packet-loss](packet-loss.md): Losing packets on one machine.
- [history-format](history-format.md): What a battery and a site record.
- [history-writer](history-writer.md): Recording without system calls.
- [history-checker](history-checker.md): Checking the promises without the ledger.
- [large-limits](large-limits.md): Dividing a limit on 250,000 sites beside orders.
- [large-history](large-history.md): Checking the history of a large fleet.
- [tracking-check](tracking-check.md): Checking that power stays on its target.
  **Partly superseded** by tracking-oracle.
- [tracking-oracle](tracking-oracle.md): Deriving the target from the requests alone.
- [tracking-seeds](tracking-seeds.md): Missed targets under overlapping faults.
- [mixed-profile](mixed-profile.md): Seeds with every kind of claim and no fault, and checks that trust no allowance.
- [check-reviews](check-reviews.md): Independent verdicts on replaced checks.
- [machine-clocks](machine-clocks.md): Checking a history from many clocks.
- [multi-machine-runs](multi-machine-runs.md): Runs on separate machines.
- [rebuilt-center-runs](rebuilt-center-runs.md): The rebuilt center at 4,000 to 250,000 sites, beside its predecessor.
- [large-fleet-runs](large-fleet-runs.md): Six runs of 100,000 and 250,000 sites, and the faults that they found.
- [large-runs-on-one-machine](large-runs-on-one-machine.md): UDP ports, cuts in the kernel, and 100,000 real sites on 32 cores.
- [real-sites-250000](real-sites-250000.md): 250,000 real sites on separate machines.
- [slow-hosts-runs](slow-hosts-runs.md): 250,000 real sites against aedc7887, where the time goes, and what stands in the way.
- [synthetic-sites](synthetic-sites.md): Sites inside the gateways, for a million on one machine.
- [deterministic-simulation](deterministic-simulation.md): The seeded simulation and the defects that it found.
- [seeds-with-calls-and-raises](seeds-with-calls-and-raises.md): Defects of calls and raises, and the cost of seeds.
- [market-seeds](market-seeds.md): Defects of sales and settlement that the seeds found.
- [mutants-and-reported-failures](mutants-and-reported-failures.md): Broken rules, and other systems' bugs as tests.
- [maintenance-and-storms](maintenance-and-storms.md): Sites out of service, and temporary raises.
- [site-presence](site-presence.md): One rule for the sites that stops, limits and moves account for.
- [promise-check](promise-check.md): An independent check of the promises.
- [code-review](code-review.md): Defects found by rereading the center.
- [package-layout](package-layout.md): One job for `fleet` and for `api`.
- [test-scheduling](test-scheduling.md): Running all tests on two cores.
- [figures-of-0ba20698](figures-of-0ba20698.md): All runs of 4,000 sites against aedc7887, and what is slower.
- [figures-of-80469d53](figures-of-80469d53.md): The runs of 4,000 sites against a6bdb883.
- [benchmark-method](benchmark-method.md): How the benchmarks measure.
- [earlier-figures](earlier-figures.md): Figures of 4,000 sites from commits before `80469d53`.
- [baseline](baseline.md): The first version that ran 4,000 sites.
