# During an upgrade, the API admitted what settlement cannot record

The model that gated these checks noted it. On real processes with one upgraded leader, a step into a closed month and a
site's move were both accepted.

**Cause.** Cluster version 4 refuses that step, keeps a site's former region and power, and evicts only stored trades
and audit records. Before it, nothing took the place of those rules.

**Fix.** An upgraded leader refuses the step, both edits of a site that has had a lease, and a trade that would evict an
unstored one. It also applies the audit log's size limit to small changes. A leader of 3c86fe0 still accepts all of
them.

**Test.** `TestStepIntoAClosedMonthIsRefusedDuringAnUpgrade`, `TestEditThatSettlementMustRecordAwaitsTheUpgrade`,
`TestOnlySettledTradesAreEvicted`, `TestSmallChangeWaitsForTheAuditLogDuringAnUpgrade`.

**Cost.** Those edits wait for the end of an upgrade, during which over about 30 orders a second for 5 minutes are
refused.
