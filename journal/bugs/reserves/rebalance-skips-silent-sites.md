# A rebalance skipped the sites that were silent at its start

ID: a-m-32

- **Found by** [the tests of reported failures](../../mutants-and-reported-failures.md).
- **Cause.** The goals were saved once, and a silent site's goal is its share. The reserve held, but cost more.
- **Fix.** From cluster version 4, the goals name the silent sites. When one returns within its lease, the finished
  rebalance runs again, outside a split. The share of one that expires is replaced, and released when it returns.
- **Rejected.** Waiting for every site would block rebalances for as long as any is offline.
- **Test.** `TestRebalanceMovesTheShareOfASiteThatWasSilentAtItsStart`.
- **Cost.** A list in the entry (tag 56), and further share changes after the return.
