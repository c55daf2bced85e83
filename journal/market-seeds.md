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

## Still open

At `76b168c`, before the rule for verdicts in flight, 192 of the seeds from 10,000 to 30,015 failed. None broke P1 to P6.

| Check | Seeds that fail |
| --- | --- |
| Off a feasible target | 137 |
| A sale is short without a higher claim or a fault | 39 |
| No alarm named a sale, mostly one that is 1 to 2% short | 12 |
| Settlement | 4 |

These causes come from reading a sample of traces. Seeds below 10,000 are from the runs between the fixes.

- **A later order or signal keeps a sale from recharging** (11509, 11973, 17498, 23011). That is 8 of 19 large
  shortfalls. An order of 93 kW cost one sale 118 kWh. D1 lets no sale charge against an order, so the product warns and
  raises the alarm, whereas the check wants the sale delivered. One of the two rules must change: either such an order
  needs `take_sold_energy`, or the sale charges against it.
- **The commitment takes a region's charge** (2085, 19399). The solver spreads a pending commitment over all headroom,
  but the allocator takes charge wherever it appears first. Giving every region the whole pending amount would refuse
  most sales during a refill, and was not tried.
- **Sales at the edge end 1 to 2% short** (1755, 3616). Some sites are empty early. A likely cause is that a new split
  takes up to 10 s, of an interval of 20 to 40 s.
- **Slices in transit** (2402). In a region of two sites, one slice is a third of a small target.
- **A call runs on for seconds** when the check holds it to be complete (2030, 3271). These seeds have overlapping
  calls. Whether the product or the check divides their energy wrongly is unknown.
- **The check seems to lack an excuse** where a recharge meets a silence (1597, 6233), or needs energy that a signal
  would spend (4161). It was left as it is.
