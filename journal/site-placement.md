# Site placement

## Problem

A site stayed at the node that had first answered it. After a mass connect of 100,000 sites, voters held 12,400 each and
three gateways under 750. A restarted gateway stayed empty, and a new one was unknown to the sites.

## Options

| Question | Options | Chosen |
| --- | --- | --- |
| Who decides | A hash of the site's ID at the site; the leader; each node from shared loads | Each node. A hash needs the same node list at every site and ignores capacity. The leader has no time, and placement must work without a quorum |
| How a site moves | Refuse it; name a node and keep the session | The second. After a refusal the site has no node for three round trips |
| When the old connection closes | At Welcome; at the first Receipt | At the Receipt. Only then does the new node surely hold a status, so the old one need not report a disconnect |
| Where loads travel | In the status batches; on a channel of their own | Their own. Batches wait for the control plane's lock, so a slow plan made a node look lost, and the timeout had to grow with the fleet |
| Voters in a mass connect | Refuse before the handshake; admit and move later | Admit. A voter cannot know whether the site reaches any gateway |

All rejected options are reasoned only. Every node computes the same targets, and serves each deficit in proportion to its
own surplus, so no node is sent more than 300 sites a second. A node counts silence in its own ticks, so a paused observer
accuses nobody, and a loss needs a majority of voters. Before, gateways never learned of another gateway's loss.

## Measurements

9,000 sites on loopback, three voters and three gateways, 0.5 orders a second. One run, on a shared machine.

| Event | Result |
| --- | --- |
| The start puts half of the sites on voters | They are gone after 15 s. The gateways differ by at most 2 connections |
| A gateway with 3,000 sites is paused | The other two hold them by the first sample after it, with one sample a second |
| It resumes | It has 97% of its part after 12 s |
| A gateway is killed | As for the pause |

Settling was at most 260 ms, with no violation. No site went to a voter in a failover.

## A wrong guess

Descriptors seemed to be the only limit. A gateway with one core, on a loaded machine, was sent sites until it had 7,600,
and its packets then queued for seconds. A node now receives none while it uses over 85% of its processors.

## Left

Controllers of b11ac84 do not move. They spread at random, over voters too. An overloaded gateway sheds no site, because
all gateways of a full cluster would then push their sites at the leader. A notice leaves a wildcard socket from the host's
primary address, so a site that dialled another of its addresses misses it, and waits for its own timeout.

## The leader's sites

Twelve gateways with an open-file limit of 20,000 had no room for 250,000 sites. The voters divided the rest equally, and those sites took 10% of the leader's CPU time.
Followers now fill first. Without a gateway the division stays equal, because every election would otherwise move a third of the fleet.

Drawing the few sites of a move visited every session in each tick, which was 3% of a gateway's core in a mass reconnect. It now visits 1,024, from a random index on.
