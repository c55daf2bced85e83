# An order spent the energy of an announced call (trading-7)

**Found.** A model tester announced a call that needed free charge. An order ran until its start, and the call got 2,580
of 6,250 Wh.

**Cause.** The bands that keep orders from sold energy, and the order's estimate, were computed only beside a schedule.

**Fix.** `Position.HasPromisedEnergy` covers schedules and announced calls, and the bands and estimates use it.

**A regression.** A model tester found that the first version held an order at zero for calls on three later days
(core3-8): it allowed no recharge until the last. Orders then counted as running only until the end of the next call, which
[was too short](order-spends-a-second-announced-call.md).

**Test.** `TestOrderLeavesTheEnergyOfAnAnnouncedCall`, `TestOrderLeavesOnlyTheEnergyOfTheNextOfDailyCalls`.

**Cost.** An order beside an announced call needs one more solve, and stops earlier. No site charges against an order
for a call.
