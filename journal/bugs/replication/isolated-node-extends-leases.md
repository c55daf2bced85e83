# An isolated node extended leases that the leader could not see

ID: a-m-28

- **Found by** a review of [isolated-receipts.md](../../isolated-receipts.md).
- **Cause.** A node counted a voter as in contact while it heard that voter, even if its own messages were lost.
- **Fix.** Contact also needs the voter to return a new stamp of this node. Such a node now marks its Receipts after
  about 500 ms, and no longer only when it stops serving after 4 s.
- **Test.** `TestNodeThatHearsButCannotSendLosesTheMajority`. It was not run on real processes.
- **Open.** Reports in the first 400 to 500 ms of a cut still extend a lease by as much. Until a heartbeat is overdue, a
  node has received the same with and without a cut. A shorter timeout therefore only narrows the window, and the alternative of answering only after a majority has the status was rejected there.
  `TestKnownIssueNodeMarksItsReceiptsFromTheStartOfACut` is expected to fail. Controllers of b11ac84 ignore the mark until they
  are upgraded.
- **Cost.** None measured.
