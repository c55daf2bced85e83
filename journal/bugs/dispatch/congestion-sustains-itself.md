# An overloaded center did not recover

IDs: K43, K45

- **Found:** Runs of starved centers and of a million synthetic sites. A model reproduced it with 60,000 synthetic sites on four cores, after a burst of orders.
- **Cause:** Late acknowledgements made sites silent, and silent sites caused ten times as many envelopes, which kept the acknowledgements late. Overdue sites and old statuses got no renewal.
  Nothing bounded the statuses that waited for the leader.
- **Fix:** In a congestion the leader renews each site that keeps reporting, counts it as responsive, and paces its rounds. A node sends only the statuses that the leader takes.
  See [overload-recovery](../../overload-recovery.md).
- **Tests:** `TestCongestedCenterRenewsEverySiteAndSendsNoCorrections`, `TestCongestedCenterStillFindsTheSitesThatStopReporting`, `TestOrdersShareARoundInACongestionButNoStopOrCancellationWaits`,
  `TestLeaderWithHalfOfItsCapacityCanRenewEverySite`, `TestFleetThatIsTooLargeKeepsTheSitesThatFit`.
- **Cost:** In a congestion, an order or a signal waits for up to 6 s, and a cut-off site is noticed only once its node's watermark shows a missing report. A batch of statuses has one more field.
