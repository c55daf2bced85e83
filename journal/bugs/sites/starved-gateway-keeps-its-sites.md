# A starved gateway kept its sites

Found in a run of 250,000 real sites, in which 95,137 renewals were late. It is also K46: a node that its own sites overload was never drained.

Only a node's heartbeats were measured, and those stayed prompt. A node now reports the lag of its sites' messages, and prompt nodes
[call its sites in groups](../../starved-gateways.md).

`TestWatchersCallTheSuspendedSitesOfALateNode` and `TestLateGatewayShedsSitesOnlyUntilItIsPrompt` show it. Each moved site costs a handshake, and another when it returns.
