# Planning on the followers

## Problem

With tariffs at 250,000 synthetic sites, the leader took 9.5 GB instead of 2.4. It held 11 KiB of load history and two outlooks of
3 KiB for each site. A failover lost all history, and reading a month again costs about 3 ms a site: 12 core-minutes, where saved
setpoints last for two. Each replan also marked every site as changed at once.

## Options

| Option | Numbers | Outcome |
| --- | --- | --- |
| History in 16 bits a value | 11.1 to 5.6 KiB of samples. Four backtests changed their net saving by at most 0.02%. The newest value stays exact: rounded, it gave a new site a limit 21 W above its load | Kept |
| Fixed point with one scale for each site | Reasoned only. One false reading would cost the precision of all 29 days | Floating point instead |
| Outlooks in 16 bits | Reasoned only. A load and its limit would round apart, and an order at the planned power would seem to raise the peak | Rejected |
| Every voter keeps all histories | 27 KiB a site with the collector's headroom, against a budget of 16 | Rejected |
| The followers each keep a part | A site costs the leader 12 to 14 µs and 0.6 KB of traffic in each pass, instead of 90 to 120 µs | Chosen |

The figures are those of `BenchmarkBlock`. A follower also spends 27 to 33 µs on packing and compressing, so all voters together
use about 45% more CPU for plans: 2.2 instead of 1.5 µs for each site and second. The leader still computes each site's duties,
and holds the outlooks, because admission reads them.

At 250,000 synthetic sites without a history, on 16 cores of a loaded machine, each build ran once through a leader's crash:

| | Leader before; after the crash, GB | Each follower before it, GB | A pass of all sites, s |
| --- | --- | --- | --- |
| On the leader | 9.3; 9.2 | 1.6 | 3 to 8 |
| On the followers, in 16 bits | 4.9; 5.8 | 3.4 | 9 to 16 |

A pass is slower, because each follower waits while the leader decodes its previous block. The first plans apply after a second all the same, and
saved plans cover two minutes. The three voters together fell only from 12.5 to 11.7 GB, which is 46 KiB a site: most of the memory has moved. Each follower now
has its own garbage of outlooks.

## Rules

The leader asks every running voter which blocks of 1,024 sites it holds, so it needs no state of its own.

- A block stays with a voter that holds it, also with a new leader. A failover therefore reads no history.
- Each block has a home among the followers, by a rendezvous hash. A pass moves 1 in 32 blocks there, because a move reads a month.
- A pass renews the held blocks first, and starts no further read of a history after 30 s. The loss of a follower costs the history of
  its blocks, but their plans last for another slot, and the others are not delayed.
- Results are published each second. Until its first plan in a term, a site is pending and keeps its saved plan.
- A follower that fails is left out of the next pass. Without a follower, as beside voters of a6bdb883, the leader plans alone.

The messages are gob values, which match their fields by name. They are never stored, and a new field of a plan needs no second layout.

A moved block forgets the earlier peaks of a ratchet, as all sites did at each failover, and reads them again within half an hour.
Sending the history along would avoid that, but needs a format for it.
