# A crash and a cut just after a step left the fleet off target for a lease

- **Found:** By `benchmarks/three-failures-link.yaml` with seed 7304, whose settling p99 was 18 to 22 s in [3 of 7 runs](../../figures-of-0ba20698.md), and in none of aedc7887.
- **No regression.** The faults follow the rebalance, so their time varies between runs. With both fixed at 8.28 s, aedc7887 took 21.6 s. In virtual time, both builds had lasting errors at the same offsets.
- **Cause 1:** The order at 8.16 s is the first final step of a burst. A site sends no status for a confirmation, so for up to 2 s its last one still shows the earlier step in doubt.
  The leader then did not count the final step as [delivered](../../step-lapses.md#lost-acknowledgements). Nor did it after an unacknowledged step with a lapse, although a final one cancels that.
- **Cause 2:** The cut was dated by the arrival of the region's last status. A node that reads it late, as beside a crash, made lost envelopes count as delivered. In one run the region
  had received nothing of a step, and the fleet lacked 34 MW until the leases ended.
- **Cause 3:** In other runs the burst had not started, so the step had a lapse. The cut passed the acknowledgements and lost the confirmations. The leader assumed that each had arrived, although it had dated the cut.
- **Fix:** A confirmation counts as delivered by the same rule as an envelope, and the site is otherwise counted at its stated lapse. The date of the cut is also bounded by the sites' send times, which no delay moves, and half the gap between two reports is added.
- **Tests:** `TestCrashAndCutAtTheStartOfABurstCauseNoLastingError`, `TestFinalStepAfterAStepWithALapseIsCountedWithoutItsAcknowledgement`, `TestLateLastStatusMakesNoLostEnvelopeCount`,
  `TestStepWhoseConfirmationARegionalCutHasLostIsCountedAsLapsed`.
- **Cost:** One more pass over the region's records when its cut is detected. The rule is exact for a cut in mid-path. A cut at the center's end of the links loses no confirmation of an acknowledgement that has arrived, so the
  earlier assumption was exact there, and the new one is wrong for half a round trip. A cut at the sites' end gains as much (calculated). Some errors of a small region also come at offsets that had none, because its last status dates the cut less well.

## Results

4,000 real sites ran the benchmark's first 18 s, with the crash and the cut fixed at six times from 8.215 to 8.295 s. Each build ran each time four times, alternately, six fleets at once on 5 busy cores each.
The error is that of the fleet's true power 3 to 8 s after the cut, just before an order. The step moves the region by 100 MW.

| | Before | After |
| --- | ---: | ---: |
| Mean error, MW | 27.8 | 8.0 |
| Largest error, MW | 78.9 | 49.4 |
| Runs of 24 with over 5 MW | 18 | 8 |
| Runs with a violation of tracking, which is not traced | 2 | 1 |

With only the first two causes fixed, 9 of 18 runs had an order that took over 20 s to settle, and so had 9 of 18 before. That figure hardly shows the size of an error, because the tolerance is 1 to 3 MW. It was not measured again.

With 280 sites in virtual time, 12 crashes and cuts from 60 to 115 ms after the first step of a burst all had a lasting error. Now the first two have.
After an isolated step, 36 cuts from 40 to 250 ms had a summed error of 73% of the rating before the third fix, and 28% after it. With a crash it was 49 and 29%.

**What remains** is the [limit](../../../docs/limits.md#power-without-contact) for a cut within a round trip of a step. A cut that falls while the nodes send the step passes some envelopes and not others, and the
leader hears the same in both cases. That took about 25 ms in virtual time, and takes longer on a busy machine. The order is then not shown as missed, because its range contains the target. `TestRangeCoversAStepJustBeforeACrashAndACut`
checks that the range also contains the true power.

**A regression of the fix.** An independent tester (a model) saw that half a gap can exceed a fast link's round trip, so that an envelope which followed the cut counted as delivered. It is now at most half a round trip
(`TestEnvelopeThatFollowsTheLastStatusOfAFastRegionIsNotCounted`). The figures above precede that bound, which does not affect their links.

**Tried.** Dating the cut only by the sites' clock offsets was 20 to 50 ms early, because clocks that drift by 1% narrow those estimates too far. The bound by send times without the half gap raised the summed error of
30 cuts of 90 sites from 62 to 92% of the rating. With it the sum is 62% again, so that bound gains nothing in so small a region. The actual gap to the first missing report did no better than the mean gap.
