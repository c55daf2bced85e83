# The form of escrow

## Problem

Thousands of batteries must together hold 600 MWh at every instant. Each one decides alone whether to discharge, any of
them can lose contact, and the center can fail between any two steps. The global bound must therefore be divided into local
bounds that stay correct without communication.

## Decision

1. **One replicated ledger** holds all shares and checks the sum when it applies a log entry (E3).
2. **A share is a duty that the site keeps in fallback** (L5). The lease limits the permission to trade, not the floor.
3. **Shares move by raise, confirm, lower** (E1 to E3). The ledger counts a raise after the site reports that it holds the
   energy, and counts a lowering before the site hears of it. An interruption leaves too much reserve, never too little.

The alternatives below were reasoned about from survey notes. None was built or timed, and the original papers were not read.

## Why one ledger

| Alternative | What it offers | Why it was not chosen |
| --- | --- | --- |
| O'Neil's escrow transactions | Concurrent changes to one field, each admitted if the worst outcome of all pending ones is within bounds. | It assumes that a commit makes a change true. Here the battery must also receive the change and have the charge. The worst-case rule is kept: `confirmed` is that lower bound. |
| Demarcation protocol | Two nodes move a local limit between them, with the tightening first. | Sites connect only to the center, and a pair cannot judge regional contingency or a split. The order of the two steps is kept. |
| Bounded counter CRDT (Balegas et al., AntidoteDB) | Each replica spends its own rights without a quorum. | Its benefit is progress during a partition, which is when lowerings must be refused (P4). Changes need a majority anyway (P3). Its state grows with pairs of holders: 16 million for 4,000 sites. Rights of a lost holder are never recovered. |
| Doorman's capacity leases | A master without durable state, which relearns grants from clients. | It tolerates a temporary breach of the total, and P2 does not. Cut-off sites could not tell a new master what they hold. |
| Homeostasis | Local conditions derived automatically from a general invariant. | The invariant here is a few linear sums. Renegotiation involves every node, and about 80 of 4,000 are offline at any time. |
| Samya | Redistribution by consensus ahead of forecast demand, for commit throughput. | Throughput is not the limit: discharge needs no ledger operation, and one entry carries many share changes. |

Setpoints already need a replicated log. With the ledger in the same log, a floor and a setpoint have one version, and
a planner error cannot break the commitment, because the state machine refuses the lowering.

## Why the share outlasts the lease

An ordinary lease grants a right, and expiry returns it to the pool, which is the safe direction. If a share ended with its
lease, expiry would remove reserve. With even shares, a cut of 1,200 of 4,000 sites would take 180 MWh away by 30 s, while the center may
reassign it only at 35.3 s (L3). The fleet would hold 420 MWh in between.

Spare reserve alone closes that gap only up to a chosen cut size: 600 / 0.7 = 857 MWh for 30% of sites, and no amount for
the loss of the center. If sites keep their shares, the enforced total depends on no timer and no cut size.

A silent site might also be broken. The center therefore reports the leased total separately and holds a contingency for
it (E6): 772.5 MWh in all for five regions. That is less than 857 MWh because every region holds the same amount.

## Why raise, confirm, lower

| Alternative | Failure |
| --- | --- |
| Move the share in one log entry | The entry is atomic, but its two envelopes are not. The lowering can arrive while the raise is lost. |
| Lower when the raise has been received | The receiving battery may lack the charge for many minutes. |
| Two-phase commit with the sites | Prepared sites would have to enforce the higher of two shares, which is the same protocol with added coordinator state and recovery. |

## Costs

- Reserve is held twice during a rebalance, and after an expiry until the site returns.
- A site that never reconnects keeps its share locked.
- Without a quorum no share can change.
- A move takes three commits in sequence, and the lowering needs fresh contact (E5).

Each of these costs revenue or time. None reduces the reserve.
