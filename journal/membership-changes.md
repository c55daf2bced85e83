# Changing the replicas of two logs

## Problem

A lost machine has to be replaced while orders flow. There are two Raft groups with different leaders, the telemetry
copy can take long, and R2 assumed a fixed member list: a voter on an old disk also has an old list.

## Options

| Question | Rejected (reasoned only) | Chosen |
| --- | --- | --- |
| Who runs the steps? | The CLI. A closed terminal leaves half a replacement. | The first entry saves the goal as learner and leaving marks. Any leader finishes it. |
| Two logs | One request to each leader. Either can fail alone. | The control log is the goal, and the telemetry leader copies it. |
| Kind of change | Joint consensus. R2 and the election timers would each need a second majority. | One voter an entry. |
| Order of a replacement | Always promote first. Four voters with one dead cannot survive a restart under R2. | An inactive voter leaves first, an active one last. |
| A learner's restart | A new ID each time, which needs a new certificate. | It runs R2 like a voter. |
| Sites' addresses | Send the list to sites. They would have to persist it, and S3 lets them trust no disk. | DNS names in the site's file. |

R2 responses now carry memberships. The starting voter must cover the newest committed one and each successor that a
responder holds. For an even count it needs one more response than intersection alone requires, because a candidate may
still be using the preceding membership. This is argued and simulated, not model-checked.

## What the seeded test found

The default 150 seeds passed at once. 10 of 6,000 did not, and 11 of 12,000 after the first fix. None was a safety failure.

1. A learner's log set the vote floor. It can be ahead of every voter's, and a learner cannot campaign, so nobody was elected.
   Only voters' logs count now.
2. That rule is unsafe between two and three voters, where a promoted learner forms a majority with one other. There its log
   counts, and the deadlock returned (seed 5057). The leader now refuses proposals during that one promotion. A leader change inside
   that window can still leave the learner one entry ahead; no seed has shown it.
3. A start waited for a removed voter that an abandoned log branch listed (seed 5619). Comparing indexes was wrong;
   a membership now names its predecessor.
4. A snapshot's index was behind the state (9 seeds). We guessed that a late snapshot had been restored in between, and
   relaxed the assertion. Seeds still failed. The cause was ours: applying a change makes the library request a snapshot at once,
   before the applied position had moved. The assertion is back unchanged.

After these fixes 20,000 seeds pass (183 s on 8 cores). Ignoring the peers' memberships, or promoting without waiting, each
fails a scripted test.

## On real processes

With 40 sites and seconds of telemetry, both logs finished a replacement 0.25 to 0.50 s after the new node started. One run with
two additions, two replacements, a cancellation, two removals, a transfer and a backup had no violation, and its slowest of 72
orders took 49 ms. [backup-speed.md](backup-speed.md) covers a large store.

## The procedure as built

[recovery.md](../docs/recovery.md) has the commands. A change is one control entry that adds a learner, marks a voter as leaving,
or both. Whichever voter leads then finishes it, one voter and one entry at a time:

1. It waits until the learner is within 256 entries of the commit index. A learner starts like a voter, so it may restart.
2. It removes an inactive voter before promoting the learner, and an active one afterwards.
3. It removes a voter only while a majority of the others is active. To remove itself, it first transfers leadership.

The telemetry leader copies the control log's target voters and takes the same steps. A node dials the members of
both logs; status records and forwarded requests follow the control log. Gateways receive the membership in their stream.
`members` in `node.yaml` serves only a gateway at its start and a voter with an empty disk.

## How a new address spreads

| Who | How it learns a new address |
| --- | --- |
| Voters and running gateways | From the logs. |
| A starting gateway; a voter with an empty disk | From any current voter in `members` of its `node.yaml`. Update the list before the last of them is replaced. |
| Operators | `add`, `replace` and both recovery commands rewrite the profiles in the cluster directory. Any node forwards to the leader. |
| Sites | Not from the cluster. Give them DNS names, which they resolve at each dial, and point the old name at the new machine; any node's certificate is valid under any name. Otherwise edit `nodes` in their configuration and restart them. One listed node is enough. |
