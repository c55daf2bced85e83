# A lowering that a later term commits in a split

## Problem

An entry with evidence can stay uncommitted in a log for as long as the voters are separated. The next term then commits it,
whether or not the fleet has split meanwhile. The new leader cannot know if the old one had committed and answered it, so it
must take effect in the state (P3). That holds for client reserves, shares and a call's release alike.

## Options

`TestOnlyEvidenceAtACaughtUpNodeKeepsFloorsInASplit` searches every state of one lowering, one node and its site under the first
three rules. The others were only reasoned about.

| Rule | Result |
| --- | --- |
| The floor falls with the entry. | It falls late in a split (84 states). |
| It falls with a second entry with evidence. | The same, because that entry can be in flight too (126 states). |
| It falls once the node has applied evidence while caught up. | No late fall, and the floor can fall from every state (126 states). Chosen. |
| The node compares the entry's time with its calendar. | A follower's calendar can be seconds off, and its sites' floors would then never fall. |
| A new term restores the previous floors in the state. | A site that had the lowering would recharge, in a call too, at every election. |
| The node withholds the envelope. | The site would fall back, and get no stop or raise. |

## Design

A node stops being caught up after 1.5 s without a majority, and is caught up again only once it has applied every earlier
entry. So it needs no clock to find a late entry. If that entry has evidence, or the node loads a snapshot, its Grants and those
of its gateways carry `KeepsFloors`. The site then enforces the higher of each floor and its previous one, so the center needs
no record of earlier floors, and a site that has the lowering already notices nothing. Stops, raises and setpoints apply as usual.

A site that keeps a floor says so, and reports the energy that it keeps below its share. The API then shows its changes as
pending. Shares are planned and confirmed only above that energy, and a call does not take a kept release as lost.
The allocator's contact check runs for such a site, also in a call, and saves an entry with evidence that lowers nothing. That clears the
flag on every node that is caught up, and dispatch sends those sites another envelope.

The history checkers required the saved reserve in every envelope. A site now records both reserves, and they require that the
stated one is saved, and that the enforced one is exactly the higher of it and the previous one.

## What remains

- The evidence can be older than 5 s by the time in which a node notices the loss of its majority, and by a slow disk's write.
- A lowering that was committed in time reaches a site that missed it whenever that site returns.
- A controller that restarts knows no earlier floors, and takes the saved ones.
- With `standby_call_in_split`, a call's evidence from a split also lets the other kept floors fall.
