# Slow nodes and zones

## The problems

A gateway that ran an eighth of the time kept its sites, and the fleet was off target for 40 to 50% of the time. A leader behind
300 ms of delay stayed leader, and disks with a 2 s fsync raised no alarm. After the loss of a zone, some sites needed 6 s to find a node.
"Off target" here means that the true power matches no order of the last 0.5 s.

## Slow nodes

| Question | Options | Chosen |
| --- | --- | --- |
| What to compare | Commit time; delivery time; the round trip between nodes | The round trip. Only a leader has a commit time, and a drained node has no delivery time, so neither could show a recovery. Delivery also depends on which sites a node holds. |
| Who decides | The leader; a majority of voters; the node itself | The node, from its peers' figures in the placement reports. It then uses the existing drain, and the leader needs no judge. |
| How the sites leave | `Move`; a refusal | The drain's refusal. Moves are paced by the ticks of the slow node. |

The rejected options are reasoned only. A report now carries its time, and a voter returns it with the time for which it held it, so
there is no new message.

Four things were wrong at first:

- **A replaced leader still fed a gateway.** The leadership moved after 5.7 s, and the fleet stayed off target for 51 to 86% of the time.
  Gateways now avoid a slow voter, which gave 1%.
- **Equally throttled nodes are not equally far apart.** Two that run at the same times answer each other at once, and a third then
  looks slow. In virtual time, that drained two of six nodes. A node's longest stall now counts as its round trip,
  and none drains while its peers are slow too.
- **A throttled node is also lost for a moment in each period.** It then vanished from the comparison, so a gateway without
  visible peers compared itself with the voters. Silent nodes now keep their last figures.
- **Periods of 1 s took 1.6 s at a node that ticks every 0.8 s.** They are now 0.5 s.

`TestSlowNodeHandsOverItsWork -full-size` has 4,002 sites, three gateways, a round trip of 100 ms and four orders a second. Each row is
one run on 16 cores, beside two others. It gives the part of the time off target, which is 10 to 12% before the fault, because orders overlap.

| Fault | First 5 s | 5 to 10 s | 10 to 15 s | From 15 s | Longest time off target |
| --- | ---: | ---: | ---: | ---: | ---: |
| A gateway runs an eighth of the time, without the drain | 29% | 70% | 71% | 47 to 66% | 0.8 s |
| The same, with it | 27% | 53% | 14% | 7 to 10% | 0.8 s |
| A gateway is 300 ms late each way | 68% | 18% | 10% | 6 to 8% | 1.2 s |
| The leader is 300 ms late each way | 83% | 15% | 13% | 6 to 10% | 4.1 s |
| The leader runs an eighth of the time | 13% | 9% | 12% | 7 to 9% | 0.2 s |

With all nodes 300 ms further apart, or all running half of the time, none drained, at 60 and at 4,002 sites, and at 4,002 the term was checked to stay. With a delay of
2 s injected into every voter's fsync, `log_slow` named all three, and nothing drained.

## Slow disks

A slow disk drains nothing new: a leader whose disk lags already resigns, and a follower applies entries without its own.
That rule also fired on equal disks. With every fsync delayed by 400 ms, the leader resigned 4 times in 8 minutes. Each voter starts a write when
its previous one ends, so the leader's can end last without being slower. The existing test had exactly equal delays, which keep the writes in phase.
Lag now counts only while the leader's write takes 1.5 times as long as a commit. The same run then had no election in 16 minutes.

Where every fourth fsync of every voter takes 400 ms, the leader resigned two to three times a minute before that change. Its disk is then
really the slowest for a moment, so that case was not expected to improve.

## Zones

A site chooses its own spare node, and knows no zones. Sending it a list would need addresses that equal those in its own
configuration. So the spare node refuses a connection whose session is in its own zone, and the site tries its next node.
That changes no message, and works for controllers of a6bdb883. A site that lists only one zone would try forever, so a node refuses
it once a minute at most. Watches, in fleets above 8,192 sites, are assigned by the node, which picks other zones' gateways.

The first test of a zone's loss passed without zones too: the fleet was off target for at most 0.5 s either way, because the other sites
take over the power of the few that search. The test now also measures each site's time without an envelope. With 60 sites and
three zones 70 ms apart, the longest is 1.2 s with zones and 9.5 s without, in one run each.
With 4,002 sites it is 6.0 and 6.1 s with zones, and 14.5 s without. That 6 s equals the longest time between two renewals of a site that no
order moves, so the first limit of 4 s was wrong at that size, and the measure there shows only a search that outlasts a renewal.
The test therefore also [times the search itself](check-reviews.md#changes-from-5a86556a-to-08384416), which took at most 1.2 s. In six runs
with zones the fleet was off target for at most 0.4 to 0.8 s, in the loss of the leader's zone or of another.

## Not covered

The deterministic simulation measures round trips, but runs no supervisor, so it drains no node. It has no zones.
A node whose own sites overload its processors is never drained.
