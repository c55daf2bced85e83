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

A slow disk drains nothing new: a leader whose disk lags already resigns, and a follower applies entries without its own.

## Zones

A site chooses its own spare node, and knows no zones. Sending it a list would need addresses that equal those in its own
configuration. So the spare node refuses a connection whose session is in its own zone, and the site tries its next node.
That changes no message, and works for controllers of a6bdb883. A site that lists only one zone would try forever, so a node refuses
it once a minute at most. Watches, in fleets above 8,192 sites, are assigned by the node, which picks other zones' gateways.

## Not covered

The deterministic simulation measures round trips, but runs no supervisor, so it drains no node. It has no zones.
A node whose own sites overload its processors is never drained.
