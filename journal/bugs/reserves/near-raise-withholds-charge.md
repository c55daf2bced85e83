# A temporary raise keeps free charge from a deficit or a refill (ops17-2 and 3, fixed)

- **Found by** a model tester. A raise was due in 35 minutes and claimed nothing yet. A failed battery's share went unreplaced
  for minutes beside three times the free charge, and a refill missed its deadline by the raise's whole charging time.
- **Cause.** For about five hours before its time, `describeShare` put the raise's whole target under the share. That is right
  for the capacity, but it also hid the charge below that target.
- **Fix.** While the active commitment, an urgent refill or an overdue raise is not confirmed, that charge is part of the site's
  `Buffer`, which only the commitment takes. The share still leaves room for the target.
- **The same mistake with capacity (fixes18a-3).** A failed battery counted toward the capacity beside the raise, so full
  batteries left room for it during a deficit. A first fix summed the working batteries' capacity, so an empty one
  still hid the lack (fixes19a-2). A deficit now takes that room unless present charge covers it otherwise:
  `TestLostShareIsReplacedFromTheCapacityOfANearRaise` and `TestLostShareDoesNotWaitForAnEmptyBatteryBesideANearRaise`.
- **Beside a pending floor (fixes19a-3)** the sites charged against orders for a share that this charge could hold. It is now free
  then too: `TestShareThatBlocksAFloorMovesToTheChargeOfANearRaise`.
- **In admission (fixes19a-1)** a pending commitment was placed on that charge, so another region's sale was accepted, and got 10%.
  The forecast now leaves what the allocator leaves: `TestNoSaleCountsOnTheChargeOfANearRaiseForAPendingCommitment`. The
  testers' scripts for all of these pass on real processes.
- **Regressions of those fixes.** Admission also kept silent shares off that charge, which their expiry then took from a sale
  (fixes20a-1): `TestNoSaleTakesTheChargeOfANearRaiseThatSilentSharesNeed`. A deficit took the capacity of a raise that was due in 4
  minutes (fixes20a-3). It now leaves what the raise claims: `TestDeficitLeavesTheCapacityThatARaiseClaims`.
- **Beside a pending floor, the forecast used the raise's capacity** (fixes20a-5), so an answer named no sale:
  `TestForecastLeavesANearRaiseItsCapacityBesideABlockedFloor`.
- **Rejected.** Counting it as `Present` would let the contingency take it too, and the raise would then charge that against orders.
- **Cost.** The raise has to charge the taken energy again, and so can override orders earlier.
- **Tests.** `TestLostShareIsReplacedFromTheChargeOfANearRaise` and `TestRefillMeetsItsDeadlineBeforeANearRaise`. Both of the
  tester's scripts pass on real processes.
