# Dispatch around silent sites

The design chosen here was later replaced; see site-statements.md.

## Problem

A silent site may be cut off in either direction, paused or killed. The leader sees the same silence in each case, and has to
make the fleet's sum match the order. A discharge command may last only 4 s, because the charge can fall while the controller
is down (deterministic-simulation.md). So a stopped controller delivers for 4 s, while a lease lets a cut-off one deliver for 28 s.

## Which setpoint a silent site has

All were reasoned about; the last was built.

| Option | Result |
| --- | --- |
| Count a silent site as zero at once | Over-delivery by its whole power: 30% of the order in a regional cut. |
| Count it at its newest saved setpoint | Wrong by the step of the last order if the downlink is cut. |
| Count it at its last acknowledged setpoint | Wrong by the same step if only the uplink is cut. |
| Save the last acknowledged setpoint again | If it arrives, the site returns to that state. If not, it almost always never left it. |

The timeout includes two measured round trips of the site. A fixed timeout below a slow site's round trip would revert
each setpoint just before its acknowledgement arrived, forever.

"Almost always" failed on 1,000 machines. A cut began between a region's applying an order and its acknowledgements,
and the fleet was up to 53 MW off for 26 s. A third message that confirms the acknowledgement would only move that window.

## When its power ends

| Design | Commit | |
| --- | --- | --- |
| Long | 34f0332 | Commands last until the lease ends. Fails P1. |
| Short | cddfc22 | 4 s commands; the leader counts a silent site until its lease ends. |
| Closed | 75afe97 | Short, and a closed connection means a killed controller. |
| Suspend | 755b0a3, with `RecordRefusal` returning false | Short, and a site suspends its setpoint 4 s after its last answered report. |
| Chosen | 899d320 | Suspend, except while most nodes refuse the site. Includes the two recharge changes below. |

`TestDeliveryDuringFaults`, 100 seeds: 16 sites, an order of 20% of rated power, a fault at sites with 30% of rated power.
The figures are the median seconds, of 40, for which the fleet was over 2% off its order. Outages of nodes last 12 s.

| Fault | Long | Short | Closed | Suspend | Chosen (maximum) |
| --- | --- | --- | --- | --- | --- |
| Killed controllers | 0.6 | 23.0 | 0.4 | 0.2 | 0.2 (0.8) |
| Paused controllers | 0.6 | 23.0 | 23.0 | 0.2 | 0.2 (1.4) |
| Cut | 0.6 | 0.6 | 0.6 | 0.3 | 0.3 (2.1) |
| Downlink cut | 0.5 | 0.5 | 19.0 | 0.7 | 0.7 (1.7) |
| Cut of 10 s | 0 | 0 | 0.8 | 0.5 | 0.5 (2.3) |
| Cut before the acknowledgement | 25.5 | 25.5 | 25.5 | 3.4 | 3.4 (3.7) |
| Restart during a cut | 21.2 | 21.2 | 21.2 | 1.9 | 1.9 (22.0) |
| Recharge ends during a cut | 4.9 | 4.9 | 4.9 | 1.4 | 1.4 (3.6) |
| Restart during a cut and a recharge | 21.3 | 21.3 | 21.3 | 24.6 | 1.3 (2.8) |
| Raise through an uplink cut | 32.3 | 32.3 | 32.3 | 32.3 | 32.3 (33.6) |
| Isolated minority with those sites | 0.6 | 0.6 | 0.6 | 2.1 | 2.1 (3.2) |
| Round trip rises to between 2 and 4 s | 0 | 0 | 0 | 4.5 | 4.5 (8.0) |
| Silent leader, no standby connections | 0 | 0 | 0 | 0.2 | 0.2 (2.9) |
| Majority killed | 0 | 0 | 0.6 | 9.0 | 0 (0) |
| All nodes killed | 0 | 0 | 0 | 10.9 | 0 (0) |
| All nodes silent | 0 | 0 | 0 | 10.9 | 10.9 (11.8) |
| Cut under an order of 90% of rated power (not in the test) | 16.0 | 16.0 | 16.0 | 37.4 | 37.4 (38.1) |

Closed fails in a downlink cut, because the site itself closes a connection on which it hears nothing. TCP acknowledgements
could distinguish a paused process from a cut, but not through a proxy, and not a host that lost power (reasoned only).

The chosen design needs no distinction. Its largest costs are the last two rows: a center that is wholly silent loses the order after 4 s
instead of 28 s, and so does a cut that the other sites cannot make up. Both lost it anyway if they lasted longer than a lease.
With Closed, a single fault left a healthy center 19 to 25 s off its order without knowing it.

- Every command ends 4 s after the newest report, not after its own write. Otherwise a pause after an order would end up to 2 s later than a cut.
- Only a Receipt extends the time, because envelopes also pass an uplink cut.
- Each voter derives the time of the report from the first status that names it, so the wire format is unchanged. A controller
  from 34f0332 still connects, but the leader mispredicts it from 4 s after a cut until its lease ends.
- The revert used to restore the older anchor too, so that the lease end was known. That is no longer needed.

### With real processes

400 sites, 2 orders a second, a 30 s fault at 120 sites. Slowest order in ms, in three alternating runs on a loaded machine.
Short looks better than it is: an order counts as delivered if the power passes through it, or through a later order.

| Fault | Long (9fead42) | Short | 755b0a3 |
| --- | --- | --- | --- |
| Killed | 240, 147, 174 | 3,163, 3,304, 1,563 | 269, 69, 88 |
| Paused | 322, 492, 242 | 2,920, 3,302, 1,541 | 320, 478, 248 |
| Cut | 680, 488, 308 | | 317, 485, 516 |
| Isolated with the leader | 800, 642, 639 | | 943, 645, 635 |
| Isolated with a follower | 324, 455, 459 | | 939, 449, 523 |
| Delayed by 1.5 s each way | 351, 489, 303 | | 1,090, 1,243, 871 |

With 4,000 sites, a 400 MW order held in every half-second sample while all replicas were killed for 10 s, and while the leader was paused (one run).

The losing cases, with 200 sites and one constant order, one run each of 9fead42 and 899d320. The error is in seconds at the order's power.

| Fault | Long: seconds off the order | Chosen: seconds off | Chosen: error |
| --- | --- | --- | --- |
| Round trip of 150 ms with 150 ms of jitter | 0 | 0 | 0 |
| 30% of the sites delayed by 1 s each way, for 25 s | 0 | 0 | 0.03 |
| The same by 2 s, and by 2.9 s | 0.2, 0 | 3.9, 3.6 | 0.6, 0.6 |
| All replicas paused for 3, 5 and 20 s | 0, 0, 0 | 1.0, 3.1, 18.5 | 0.25, 2.1, 17.4 |
| A regional order, and its region cut for 10 s | 0 | 8.2 | 7.3 |
| 4,000 sites and the center on two shared cores | 0 | 0 | 0 |

Heavier starvation does cause false suspensions: in one run of the promise check at 7a57ef8, at a load average of 126 on 16 cores,
up to 551 of 4,000 healthy sites were at zero at once, in bursts over about 15 s.

Packet loss and a stalled telemetry log were not run. A node answers a Report without waiting for that log.
A paused center still accepts TCP, which a site could take as evidence that it is not cut off. It would have to dial most nodes within 2 s
of an unanswered report, which adds connections to a center that is already late. That was not built.

Steady state with 4,000 sites and 3 orders a second, 9fead42 against 755b0a3, medians of nine alternating pairs on a shared machine: delivery p50
27 and 25 ms, apply p99 46 and 47 ms (ranges 29 to 120 and 30 to 181), center CPU 0.84 and 0.82 cores.
Three pairs of `steady-4000.yaml` had an apply p99 of 26, 40 and 36 ms against 29, 70 and 39 ms, and three more at 3 orders a second had 36, 98 and 31 ms
against 43, 46 and 34 ms. On reserved cores the new p99 was the higher one in 8 of 9 pairs, by a median of 3 ms. No cause was found.

## Causes of wrong predictions

A temporary probe compared `PredictPower` with the battery every 100 ms, for sites that the leader had not heard for 2.5 s, in 2,000
`minute` seeds with batteries of up to 2 hours. An error is over 2% of the site's rated power. Sites were silent for about 103,000 s in each version.

| Cause | Seconds, 34f0332 | Seconds, 899d320 | Errors of 5 s or more, 34f0332 | The same, 899d320 |
| --- | --- | --- | --- | --- |
| Injected battery event | 2,574 | 1,316 | 137 | 67 |
| Controller stopped under a demand limit | 1,628 | 891 | 83 | 44 |
| Restart during a recharge | 1,269 | 177 | 69 | 12 |
| Other restart | 1,108 | 507 | 65 | 34 |
| Unacknowledged raise | 812 | 649 | 29 | 37 |
| Unacknowledged setpoint | 649 | 316 | 30 | 5 |
| The site still hears a node | 95 | 1,326 | 2 | 2 |
| Others | 392 | 339 | 16 | 11 |
| Total | 8,527 | 5,521 | 431 | 212 |

Two changes concern recharges, which continue without contact:

- The predicted end now includes the efficiency in the site's terms, and applies during the lease too: 4.9 to 1.4 s. With the default of 0.95
  for batteries between 0.85 and 1, it is 4.4 s. The Suspend column includes this change.
- A restarted controller knows no floor, and stopped the recharge. It now lets a charge at rated power run to its timeout: 24.6 to 1.3 s.
  A floor on disk would do the same, but an old disk would recharge to a floor that no longer exists (reasoned only).
  This removed the 17 s sample of `unobservable-sites.yaml`.

Not built:

| Cause | Why |
| --- | --- |
| A raise through an uplink cut | Withholding the raise, or the recharge, trades a client's reserve for revenue. The site drops such a connection after about 6 s. |
| A controller stops under a demand limit | Ending peak shaving in a cut too would cost the client a month's demand charge. |
| A restarted controller recharges at 5% of rated power | It keeps repeated restarts from lowering the charge (site-commands.md). |
| An isolated node sends Receipts until it notices the loss of its quorum | A shorter timeout would turn false alarms into lost power, to gain about 1 s. |
| All replicas restart while a cut-off site recharges | Statuses are only in memory. Saving them would put every silent site's charge in the log. |

The last one leaves `unobservable-sites.yaml` 3.3 MW off its final order for 14 s. A wrong guess: the first run after the restart change had
a maximum of 0.3 s, which looked like a complete fix. The power had passed through that order on its way; only 3 of 28 further runs showed the sample.

## A failover is not an outage

A new leader took a silent site's nonzero saved setpoint as proof that the center had been down, and counted that site for 3 s. The
promise check found the fleet 3.74 MW short after an ordinary failover, because zero is saved only 2 s after the power ends.
The calendar time of the previous leader's last command now decides; no safety rule depends on it. Seconds off the order in 100 seeds,
as median (maximum), with the leader killed some time after 30% of the power was paused:

| It was no outage if a command was planned | Killed after 2.5 s | After 3.5 s | After 4.5 s |
| --- | --- | --- | --- |
| No such rule | Not run | Not run | 3.3 (4.4) |
| After the site's setpoint timeout | 0.3 (5.0) | 0.4 (5.0) | 0.2 (3.6) |
| After its report was overdue (chosen) | 0.3 (3.0) | 0.3 (2.0) | 0.2 (1.4) |

The other 21 faults gave the same figures as before. The first attempt changed nothing, because each term's empty entry reset that time to zero.

## Status goes to all voters

Sending status only to the leader saves one or three messages per batch. But a new leader would then know nothing of
sites that went silent before the failover, which are exactly those whose power must be predicted, and it would have
to wait for every node to resend before planning its first order.

A node first repeated only its own sites' statuses to a restarted voter, so a rolling restart lost the recharge of every cut-off site.
It now also repeats those of unreachable sites whose power continues: 17.2 s off the order became 1.4 s (medians of 20 seeds).
