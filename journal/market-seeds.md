# Failures of the market seeds

The `market` profile should pass 20,000 seeds. At `75aa67d`, 70 of its first 3,600 failed. They were grouped by their
traces. The fixes were measured in batches and beside other changes, so none has a figure of its own. Any change of a
verdict also changes the rest of that seed, so a seed that now passes proves little. Each fix has a unit test.

## Fixed

| Cause | Seeds | Rule |
| --- | --- | --- |
| The ledger rounded an efficiency to the nearest part per million, and so counted up to 1.3 Wh too much (P2). | 297, 2444 | Round down, from cluster version 3. |
| A fleet order below a region's sale charges elsewhere. That hid a call's energy, so settlement took it from the sale. | 914, 984 | The call's energy is the remainder plus that charge. |
| A small sale, or one of zero, fitted into the rounding tolerance of a target that was already short. | 620, 1169 | A sale may join such a target only if it reduces it. |
| A slot averaged a recharge, which runs at full power. | 2298 | Slots end where the largest recharges end. |
| The solver let regions with a target offset any recharge elsewhere. Dispatch stops at the fleet's own claims. | 1110 | The solver has the same bound. |
| A sale counted on charging while a signal held its scope. | 2559 | A signal holds its scope at rest in every plan. |
| A sale took raised energy at the instant of the raise's end, but the release needs a contact check. | 1353 | The solver keeps a raise 10 s longer. |
| A call was saved between a verdict and its entry: 41 MW were due from a fleet of 31 MW. | 16268 | A call voids the verdicts in flight. |
| The alarm followed only the forecast. | 424, 833 | A sale is also at risk while the reported power is short. |

The first version of the rule for signals added failures: a sale of zero was accepted beside the signal's own shortfall,
and the signal then yielded to it. That is why the third rule includes zero.

## Second pass

At `76b168c`, 192 of 20,016 seeds failed: 137 off target, 39 short sales, 12 without an alarm and 4 in settlement.

| Cause | Rule |
| --- | --- |
| A later order or signal kept a sale from recharging. An order of 93 kW cost one sale 118 kWh. | The time to recharge is sold. If the sales fall short with the orders at rest, and less so without them, the sites follow their allowances against the orders. |
| Dispatch divided a short sale by rated power, because no site could sustain its part for a minute. Strong sites were empty early. | A site's sustained range includes its part in the solver's division. |
| A region's sale counted on the fleet's charge, which dispatch gave to the other regions. Slices never moved it back. | The fleet's power first relieves a region, and a new split moves it between scopes. |
| A signal hid its region's recharge from the admission of a fleet sale. | A sale must also fit without the signals. |
| The solver returned displaced shares at the end of a raise. The allocator does not. | Once the raise has begun, they stay. |
| The commitment took sold charge while unsold charge was left. | Sold charge comes last. |
| The solver let an order at rest offset a recharge, and then protected that energy as sold. | An optional target offsets nothing. |
| A released floor stayed in the supply for up to 5 s. | A release renews the escrow, with the predicted rest level. |
| A correction from the registers extended a call for good, or made it release more than its energy (P6). | The next correction takes the extension back. A call lacks at most its energy. |
| The ramp at the end of a recharge went on charging against an unmet discharge target. | Such a recharge ends in one step. |
| A site with a pending base refilled slowly after an island, while the commitment was uncovered. | It charges on the commitment's ramp. |

The first version of the first rule made orders yield for nothing, through the two faults of the solver and the supply
above. My guess that slow slices caused the short sales at the edge was wrong.

The check was wrong in these cases:

- It credited the overrun of one call to the calls beside it, which then looked complete.
- Settlement's bound lacked the drift of the center's clocks, rounding, and an interval that was withdrawn as it began.
- Under a fleet sale, every region could carry all that the fleet adds.

It also follows the new rule: orders and signals may yield to a recharge while a sale lacks energy.

## Bands in a direction that is not sold

In seed 4 the fleet imported 155 MW against a discharge order. Overdue raises required nearly all of that, so the guess
that the order had yielded to a recharge was wrong. The fault was the last 1 to 2 MW. Only a charge was sold, so the
solver kept the discharge order at its power, and the bands protected the order's own energy from it. One site so spread
its charge over the rest of the order, at 10.8 of its 12.3 MW.

Now a band has a minimum only if a firm claim discharges, and a maximum only if one charges. The other option was to
solve such an order at rest, but the sale would then not count on its help. Up to seed 276, 5 failed before and the
same ones but seed 4 after.

## Still open

At `66d7d35`, 44 of the seeds from 10,000 to 15,999 failed (0.7%): 31 off target, 7 short sales, 5 without an alarm and
1 in settlement. None broke P1 to P6. These causes come from a sample of traces.

- **A pending commitment takes a region's charge**, and no share moves back when charge appears elsewhere. The alarm
  names the sale. The allocator would have to move shares away from a sale that lacks energy.
- **Slices in transit.** A small regional sale loses the moved power times the difference of its sites' delays. That is
  a few percent, for too short a time to raise the alarm. Slices would have to be timed ahead.
- **A signal is settled by its means over 10 s**, so a sale that starts within such a span gets a part of it (11323).
- **An order yields earlier than the check allows.** The bands protect one division of the sales, with margins, whereas
  the check sums the energy of all sites. This was the most frequent cause in the sample.
- **A timetable in doubt.** A site that is cut off as a schedule arrives may follow steps that the center does not count.

At `0535203`, 21 of the first 1,500 `minute` seeds failed the tracking check, and two more the P6 fault above.
