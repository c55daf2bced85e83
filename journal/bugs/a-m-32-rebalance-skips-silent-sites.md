# A rebalance skips the sites that were silent at its start (open)

- **Found by** [the tests of reported failures](../mutants-and-reported-failures.md).
- **Cause.** The goals are saved once, and a silent site's goal is its share. The reserve holds, but costs more.
- **Not attempted.** Waiting for every site would block rebalances for as long as any is offline. A second rebalance moves
  the share.
- **Test.** `TestKnownIssueRebalanceSkipsASiteThatWasSilentAtItsStart` is expected to fail.
