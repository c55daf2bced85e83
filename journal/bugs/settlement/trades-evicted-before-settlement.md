# Trades were evicted before settlement stored them

ID: settle-3

- **Found:** A model tester placed 10,100 orders after a delivered one, whose row vanished. A review found the same for
  closed schedules and signal spans.
- **Cause:** The four histories dropped their oldest entries at a fixed size.
- **Fix:** From cluster version 4, only the leader's `SettlementUpdate` removes trades, and only those that are stored
  or never ran. Cancelled calls do not evict calls that ran. The leader refuses a kind of trade at six times the usual
  size of its history. That check is outside the log, so the refusal is not saved under the key.
- **Tests:** `TestOnlySettledTradesAreEvicted`, `TestCancelledCallsEvictNoCallThatRan`,
  `TestFullHistoryRefusesOrdersButNotCalls`.
- **Rerun:** The reproduction `evicted-order-vanishes-from-settlement` passes on real processes.
- **Cost:** One log entry for each interval, and a larger state. More than about 160 orders a second for a whole
  interval are refused.
