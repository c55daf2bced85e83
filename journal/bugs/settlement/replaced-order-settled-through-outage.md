# An order that was replaced in an outage was settled until its end (trading-6)

**Found.** A model tester stopped all voters across the start of a second order. The first was settled with 1,940 Wh
requested, for 1,000 Wh.

**Cause.** A replaced order ended at the time of the entry that noticed it.

**Fix.** `Order.ReplacedAt` holds the successor's start, and bounds the order's runs and samples. `ClosedAt` stays the
time of the entry, so the closed orders stay sorted.

**Test.** `TestOrderEndsAtItsSuccessorsStartWithoutAnEntry`. The script gives 1,000/996 and 556/558 Wh.

**Cost.** One field, from cluster version 4. Earlier orders keep their figures.
