# A crash and a cut just after a step left the fleet off target for a lease

- **Found:** By `benchmarks/three-failures-link.yaml` with seed 7304, whose settling p99 was 18 to 22 s in [3 of 7 runs](../../figures-of-0ba20698.md), and in none of aedc7887.
- **No regression.** The faults follow the rebalance, so their time varies between runs. With both fixed at 8.28 s, aedc7887 took 21.6 s. In virtual time, both builds had lasting errors at the same offsets.
- **Cause 1:** The order at 8.16 s is the first final step of a burst. A site sends no status for a confirmation, so for up to 2 s its last one still shows the earlier step in doubt.
  The leader then did not count the final step as [delivered](../../step-lapses.md#lost-acknowledgements). Nor did it after an unacknowledged step with a lapse, although a final one cancels that.
- **Cause 2:** The cut was dated by the arrival of the region's last status. A node that reads it late, as beside a crash, made lost envelopes count as delivered. In one run the region
  had received nothing of a step, and the fleet lacked 34 MW until the leases ended.
- **Fix:** An acknowledged step counts as confirmed, as it does in the site's statement. The date of the cut is also bounded by the sites' send times, which no delay moves, and half the gap between two reports is added.
- **Tests:** `TestCrashAndCutAtTheStartOfABurstCauseNoLastingError`, `TestFinalStepAfterAStepWithALapseIsCountedWithoutItsAcknowledgement`, `TestLateLastStatusMakesNoLostEnvelopeCount`.
- **Cost:** One more pass over the region's records when its cut is detected.

With 280 sites in virtual time, 12 crashes and cuts from 60 to 115 ms after the first step of a burst all had a lasting error. Now the first two have.

**What remains** is the [limit](../../../docs/limits.md#power-without-contact) for a cut within a round trip of a step. A cut that falls while the nodes send the step passes some envelopes and not others, and the
leader hears the same in both cases. That took about 25 ms in virtual time, and takes longer on a busy machine. The order is then not shown as missed, because its range contains the target. `TestRangeCoversAStepJustBeforeACrashAndACut`
checks that the range also contains the true power.

**Tried.** Dating the cut only by the sites' clock offsets was 20 to 50 ms early, because clocks that drift by 1% narrow those estimates too far. The bound by send times without the half gap raised the summed error of
30 cuts of 90 sites from 62 to 92% of the rating. With it the sum is 62% again, so that bound gains nothing in so small a region.
