# During an upgrade, settlement stored records that the earlier release cannot read

A model tester of the operator's tools found it by reading. On real processes, an upgraded leader stored a signal beside
1,300 orders, and a voter of 3c86fe0 then led and failed to answer the month's settlement.

**Cause.** The continuations of a large line and the pages of a large month were new formats without a version gate.

**Fix.** Before cluster version 4, a line that exceeds one record is not stored, the interval's other lines are, and
`settlement_failing` says why. A month that needs pages is refused. The other new records were read for the same
mistake: new fields of lines, month records and standby spans are JSON that 3c86fe0 ignores, and the rest was gated. A
leader of 3c86fe0 shows an `estimated` row as `complete`, because it ignores the uncertainty.

**Test.** `TestLinesBeyondOneRecordAreStored`, `TestMonthWithMoreLinesThanOneReportCloses`,
`TestInputsStateAnUnfinishedUpgrade`.

**Cost.** Such a line waited for the end of the upgrade, and could be lost. It is
[now packed](upgrade-drops-unstored-signal.md).
