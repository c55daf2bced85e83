# A frozen leader

## The problem

A leader that freezes resets no connection, so an order waited 0.9 to 1.2 s: the followers' timeout of 800 ms, an election and a delivery.
The target is 0.6 s within one zone, with no false election.

## Options

| Option | Result |
| --- | --- |
| Halve every heartbeat and timeout | An earlier trial gave 0.52 and 0.65 s. It also halves the time after which a busy gateway counts as stalled, at every size. Not chosen. |
| Shorten only the followers' timeout, while heartbeats are regular | Chosen. It is twice the longest gap of the last one to two minutes, between 350 and 800 ms. A follower's own late timer counts as a gap. |

The election alone did not reach the target. A new leader waited 600 ms for the statuses of its predecessor, and a gateway that
followed the frozen voter waited 200 ms after it had heard of the new term. Both now count the silence that has already passed.

Each run pauses the leader four times for 3 s, and sends an order 10 ms after each pause. Sites have a round trip of 100 ms. The table gives the range of
the worst settling time in each pause's window, from one run for each cell.

| | 60 sites | 60 sites, 3 gateways | 4,002 sites | 4,002 sites, 3 gateways |
| --- | --- | --- | --- | --- |
| Before | 853 to 1,203 ms | 853 to 951 ms | 828 to 878 ms | 897 to 938 ms |
| The timeout alone | 711 to 764 ms | 665 to 740 ms | | |
| All three changes | 440 to 563 ms | 499 to 578 ms (two runs) | 380 to 416 ms | 475 to 528 ms |
| The same, within a minute of the sites' start | | | 862 to 935 ms | 775 to 894 ms |

The last row was first taken for a failure. The likely cause is the start of 4,002 sites on the voters' cores, which delays heartbeats. The row above it
has a warm-up of 125 s.

## False elections

Three clusters ran beside each other and beside compilers, on two cores of an overloaded machine. No follower timed out in any.

| Cluster | Time | Elections |
| --- | ---: | --- |
| Three voters, 180 sites, four orders a second | 30 min | 0 |
| Five voters in three zones 70 ms apart, 21 sites, two orders a second | 30 min | 0 |
| Three voters with 400 ms in every fsync | 13 min | 7, all by a [resignation that is now fixed](slow-nodes-and-zones.md#slow-disks) |
| The same, with that fix | 16 min | 0 |

No such run had 4,000 sites. A leader that stalls for over about 300 ms without earlier irregularity now loses its term, where it formerly had 800 ms.

## Large fleets

The short timeout applies up to 10,000 sites. That bound is a judgment: nothing between 4,002 and it was measured. The telemetry log always waits 800 ms.

A change of leader took seconds at 250,000 sites, so such fleets always waited 800 ms. With a [standby](leader-takeover.md#a-standby) it takes about 0.3 s, so up to 300,000 sites the timeout now falls to
500 ms under regular heartbeats. A new leader is busy and has no standby, so it gets 800 ms for its first 10 s. With 70,000 **synthetic** sites on five busy cores, the worst order through two freezes took
908 and 849 ms, against 1,380 and 1,217 with the standby alone and 1,171 and 1,137 without. Each build ran once, and none had a false election. A leader whose host withholds it for 0.5 to 0.8 s, for the first time in a minute,
now loses its term.
