# Sales fall short in rare market seeds (a-m 1, 2, 25, n-z 15)

ID: a-m-1

**Found.** The simulation. At 3c86fe0, 10 of 20,000 `market` seeds had a short or unnamed sale. Seeds drift, so each
cause has its own test and mutant. A test of five seeds was deleted once it passed without both fixes. The seeds below are those of 64e66bf1.

| Cause | Seeds | Fix | Test |
| --- | --- | --- | --- |
| A new division moved many times a sale's power in 16 slices. The sites' changes were up to 0.1 s apart in each. | 3618, 22477, 30431 | Such a move takes one step. | `TestMoveBeyondAFirmTargetTakesOneSlice` |
| The release of a raise ended a recharge, which the other sites offset for another round trip. | 24514 | Dispatch predicts that end from the saved floors. | `TestSaleIsExactWhenTheReleaseOfARaiseEndsARecharge` |

**Measured.** Of 1,631 seeds at 64e66bf1, two had a short sale and five missed a target. The first 408 from 30,000 and
from 32,000 had four missed targets before and three after, and no short sale. That is too few to show a lower rate. In
31111, 32269 and 32296 a call began beside silent sites ([n-z 2](../calls/call-beside-frozen-controllers.md)), and
[the list of seeds](seeds-that-miss-a-target.md#traced-at-1a182a5c) has 30050, 30360 and 32384.

**Failed attempt.** I took the first cause for an artifact of the check's samples. With exact power the three seeds still
failed, so the check is unchanged.

**A test that passed by luck.** The second test ran one seed, and 7 of its first 16 seeds missed its 1%. It was changed to
bound their mean, which a review found weaker. It now holds each of 16 seeds to 1% on links without jitter, with voters 0.2 and
2 ms apart. Another test bounds the mean with jitter. Both fail without the fix. Jitter was not the only cause: see below.

**Cost.** The one step has a larger brief error than a slice. During a call it left a catch-up running, so slices stay there.

**Open.**

- The entry that offsets a recharge's end follows the one that ends it. With voters 15 ms apart, a recharge of 10 times a sale's
  power adds up to 2% to a sale of 28 s, even without jitter: `TestKnownIssueEndOfALargeRechargeIsOffsetOneEntryLate`. No fix was tried.
- A step of 44 MW comes early at the end of a sale of 8 s, which lacks 1.2% by the samples and 0.8% exactly (30510).
  A site knows the time only to within its link's delay: `TestKnownIssueLargeStepAtTheEdgeOfASmallSaleMakesItShort`.
  In 16 seeds of that test, with round trips of 120 to 240 ms, the step came between 79 ms early and 110 ms late, and 24 ms
  late on average. A site whose clock is x ahead, behind a link that is x slower in one direction and x faster in the other,
  sends the same messages. So no design times the step exactly, and between two sales one of them bears the error. Next to
  unsold time the step could be moved out of the sale, at the price of unsold energy at each edge. I did not build that.
- A load behind an export limit falls by more than its margin of 10% (a-m 25). No margin covers every load, and the alarm
  names the sale: `TestKnownIssueSaleFallsShortWhenALoadLeavesItsMargin`.
- The sale without an alarm (a-m 2, seed 32225 at 3c86fe0) was delivered. A call ran on and displaced a region's charge,
  which the check counted against the fleet's. The check now leaves out that charge while a call may run on:
  `TestDisplacedRegionalChargeIsNoShortfallOfAFleetSale`. A second model found that sound.
- The scenario of n-z 15 was not kept, and I could not reproduce its late alarm. With 96 to 106% of its energy left, a
  sale was delivered or named throughout (`TestSaleWithLittleSpareChargeIsDeliveredOrNamed`). No share moves in that test.
