# Revoking API tokens

Tokens were a list in `node.yaml`. A revocation must hold on a node with an old or empty disk, and must not slow an order.

| Option | Result |
| --- | --- |
| Check local state if the node has caught up | Reasoned only. A node stays "caught up" for a quorum timeout after a cut |
| A read index before every request | Reasoned only. It adds a quorum round trip to every order |
| Check the actor in the state machine | Reasoned only. The leader plans dispatch for an order before it is applied, so it would need the check too |
| A read index before reads, and the leader's own state for changes | Chosen |

The leader has applied every confirmed revocation, and a deposed one cannot commit. So a change costs only atomic loads of an immutable list.
The check is repeated after the body has arrived. A read pays a second read index, whose cost was not measured separately. Folding the check into
each handler's own read would save it, but handlers that read no replicated state would then be unprotected. The backup and the
fleet series were two such handlers; the series used to work without a quorum and no longer does.

`GET /v1/cluster` keeps the local check, because operators need it most when there is no quorum.

An unknown token is also confirmed against current state, so a new token works at once on a lagging node.
The caller generates each secret. A node that generated it would produce a different one for each hedged attempt, and could not repeat a lost reply.
With the read index removed, `TestRevokedTokenIsRefusedByEveryNode` fails.
