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

## The counterexample to D1

D1 first let only a floor, a refill or an uncovered commitment charge against an order. D4 accepts a sale that counts on a
recharge, and accepts every order. An order that lasts until such a sale starts then leaves no way to keep both rules.
`TestOrdersAndSignalsYieldToTheRechargeOfASale` shows it: the free energy is below half of the sale, and the mutant "D1 an
order keeps a sale from recharging", which obeys the letter, loses the sale. The other options were to sell only energy
that is present, which ends day-ahead trading, or to refuse the order. So a sale's recharge was added to the list.

The exception is as narrow as that case. The test requires that the charge is what the sale lacks. Sites no longer charge
against an order only to offset a floor's recharge during a sold charge. The check excuses a charge only up to the power
that adds, in 3 s, what the sale lacks with a margin of 10%, and only if it cannot wait for the order's end.

## Third pass

At `323a9ba`, 40 of about 5,700 seeds failed. I expected that most orders yielded because the bands protect one division
of the sales. Few traces showed that. Most had errors in what the solver assumed.

| Cause | Rule |
| --- | --- |
| A site behind an export limit had no forecast, so it counted for nothing, and the others kept more for the sales. | Its load lasts for a quarter hour, with the usual margin. |
| The solver added an active call's released energy back at some sites, and released it again at others. | That energy is free where it is. Only a true deficit returns to the floors. |
| A band slowed an order 5 s before its energy was gone, and stayed for 5 s after sites had returned. | 2 s. A band that stops an order asks for a new division. |
| The solver gave the fleet's power to a region that needed the energy for its own later sale. | A region counts without that energy. |
| Beside a call, an order's own energy was withheld from it. | Every firm claim gives a direction. |
| A commitment took a region's charge and kept it. | A share moves away from a sale that lacks charge. |
| A sale counted on a displaced share leaving, which the contingency prevented. | The share counts until it has left. |
| Dispatch dropped the allowances during a call, which emptied the small sites that a later sale needed. | They apply, but make no site charge. |
| A sale counted on a raise that ended within a call. The call saw too little energy and suspended it. | No sale counts on that. The release also probes the sites. |
| After a raise's release, an older reservation let the contingency take the room of a sold charge. | It limits the share as well as the floor. |
| A region gave up the fleet's power by reversing its largest site. The slices that undid this cost its sale 2%. | All its sites return toward their preferred power. |
| The solver took a held raise out of a headroom that already lacked it, and so moved shares that fitted. | A share is displaced only beyond the capacity. |
| A raise was saved between a sale's verdict and its entry. | A raise or a drain voids the verdict, like a call. |
| The bands counted on all the range of a region with a target, so a call fell short. | Such a region gives at most the fleet's own power. |
| When the fleet made up for one region, another kept the fleet's part: a sale of 1 kWh was settled at 387. | That part is the fleet's. |
| Short gaps cost a sale up to 7% without an alarm. | The leader integrates the reported shortfall. |

For the one division I first solved again from the charges that the orders would leave after 10 s. That failed its own
test: the solver spreads such a change evenly, so the region still gave energy away. Looking ahead removed the cause. On
300 random mixes of regional and fleet sales it also accepted over 1% more in 13, and less in 2 (by 3% and 25%).

The check was wrong in these cases. All but the returning site have a unit test.

- It forgot that the commitment takes a call's energy back before a later sale.
- It expected other regions to make up for one region's sale, from sold energy or beyond their own targets.
- It let a floor's recharge take energy only during a sold discharge, not during a sold charge.
- It took no call that ran on, and no site that returned to a raised floor, for a higher claim.
- It divided a shortfall by the net of opposite sales, so 60 kW counted as all of a 5 MW sale.
- It took a call's overrun for missing charge, and let every region carry the fleet's power at once.
- Settlement's bound lacked what the fleet makes up for a region. That energy is credited to the fleet's sale.
- It rounded the calendar, and so misjudged which of two orders within 50 ms came last.

The changes were measured in batches, beside changes to calls and to the check of silent sites:

| Commit | Seeds | Failed |
| --- | ---: | ---: |
| `323a9ba` | about 5,700 | 40 (0.70%) |
| `52f4c0b`, with the bound on a recharge | 5,600 | 8 (0.14%) |
| `b6ea573`, with stricter checks of sales and settlement | 4,900 | 10 (0.20%) |
| `fb5c74a` | 8,800 | 15 (0.17%) |

## Fourth pass

At `45263c7`, 13 of 20,000 seeds had a short sale, one of them without an alarm. No check was changed.

| Cause | Seed | Rule |
| --- | --- | --- |
| A region delivered far more than the fleet's sale explained, and another region offset it. The alarm took all of it for the fleet's power. | 10165 | For the alarm, a region carries at most the fleet's own claims. |
| The solver keeps a raise 10 s longer, and so counted on 10 s of its recharge. The release came after 3 to 4 s. | 16430 | Admission counts the power of that recharge, but not its energy. |
| A site out of service recharged at 148 MW to the raised floor that it had kept. The supply lacked that site. | 9521 | It is in the supply, with its recharge alone. |
| Dispatch offset a region's net recharge with the energy of a fleet sale. The solver took the recharge for the region's own shortfall. | 11919 | A sale of the fleet must fit beside that recharge. |

Each rule has a unit test. At `e2deaad`, 7 of the 13 seeds pass, and so do 1,500 fresh ones. That is too few to show a
lower rate. Seeds 7314, 14031 and 19721 were not traced to the end, and may pass only because their runs changed.

The second and fourth rules apply only with the margin, so the forecast of risks lacks them.
The other option for the fourth was that dispatch offsets no recharge with sold energy. That would sell more,
but changes every round.

Not fixed:

- Settlement still divides the energy of 10165 as the alarm did, so it credits the region's sale in full.
- In 3618, 9127 and 14373 a region's sale of 62 to 531 kW is off in single samples. In 3618 two sites run against each
  other at 2 to 3 MW, and the slices that undo this arrive at different times.
- In 979 a sale of 6 Wh lacks under 1 Wh, beside a call of 32 MW that runs on.
- In 12267 the region's free energy is nearly gone at the end.
- In 18094 a sale of 3 to 9 MW lacks 1.2% beside opposite sales, while regions run against each other at up to 165 MW.

## Still open

Of the 15 failures at `fb5c74a`, 8 are short sales, 6 are off target and 1 is in settlement, by 1 Wh. None broke P1 to P6,
and none lacked an alarm. Two were the verdict that a raise overtook, which was fixed afterwards. These causes come from a
sample of traces, also of the batches before.

- **A sale counts on charge that slices move too late.** It is admitted with the fleet's charge in its region from that
  instant, and dispatch takes 10 s or more to move it there. With a recharge of seconds, one sale lost 16%.
- **A call that is behind runs on** with energy that a sale was admitted with, 19% of it in seed 147301. The position ends
  the call at its planned time. This cause is inferred from the energies.
- **A refill takes all free charge** at a call's end, whereas the solver spreads it by the charge at admission (140913).
- **A small sale beside large ones** loses 1 to 2% to their steps and slices.
- **At the very edge an order still yields** a little earlier than the check allows, because the check sums the sites
  without the regions' own targets.
- **A call runs on, or catches up,** although the true power shows it complete, mostly after a fault.

## At cd3dfde

Of the seeds from 20,000 to 39,999, 17 fail, and none was traced. Nine sales are 1 to 18% short (20036, 20243, 21166, 24511, 28106, 28400,
31537, 38022, 38274), and one is 3% short without an alarm (32225). Seven miss a target (21761, 23121, 23494, 25656, 31431, 35084, 38140).
