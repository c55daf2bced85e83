# Exact settlement beside signals, and its check on real processes

## Problem

A signal was kept as its means over 10 s. A sale that started within such a span got a part of the signal, and one was
settled 10% off. The simulation's check allowed all of a signal's energy as an error, and the checker of real runs read
no settlement.

## Options

Only the last was built.

| Spans | Why not |
| --- | --- |
| One for each value | The history of 8,640 spans would hold minutes of a fast signal. Stored lines grow fivefold at one value in 2 s, and each period is as short as the gap between two readings. |
| The same, only beside another trade | The same costs, whenever anything is sold. |
| Up to 10 s, ending wherever another trade changes | Chosen. A span's mean is then exact in each period that settlement divides. |

The division is linear only while no direction changes. So a value also ends all spans if it changes the sign of a
claim, whether a call displaces it, or the sign of what the fleet adds. All signals are recorded up to the same time, or
the end of one's span would split another's. If half of the history is used within 15 minutes, spans return to 10 s, so
the bound never costs a value that settlement has yet to copy. Entries before cluster version 3 replay as before.

A schedule also shared the shortfall of a signal that had yielded to it, whereas the alarms took it for delivered. The
signal now bears that first.

## The check on real processes

The runner reads the active alarms once a second. The alarm history would need no polling, but it saves a new message at
most every 5 s, and a sale needs an alarm after 3 s. Only runs with schedules read settlement, so that no large
benchmark waits for it.

The first run with a blackout showed a fault that the simulation cannot, because it settles true grid power: a sale of
11.1 kWh was settled at 94.4 kWh. The registers count what a battery gives its building. Settlement now leaves out
islanded readings, and gave that sale 11.08 kWh. A report by site still weighs sites by their registers in intervals
where the trade neither starts nor ends.

The first tolerance summed the errors of all scopes. Editing a passing history showed that a regional sale could be 10%
too high and pass. It now counts only the sale's own scope, less what orders and signals bear, and 2.7% fails. That
version failed market seed 1172 wrongly: a region's shortfall looked like its part of a fleet signal. An error of 1.9%
in the fleet's sale still passes, because its steps of gigawatts lie between readings.

`scenarios/mixed-trading.yaml` ran once, at f282ea0 with this check, on a machine with load averages up to 520. It passed.

| Trade | Sold, net MWh | Missing | Settled |
| --- | --- | --- | --- |
| South | 28.167 | 0 | 28.162 |
| East | 15.000 | 0.0003 | 15.008 |
| Fleet | 260.667 | 0 | 260.509 |

All trades were settled at 320.084 MWh, and the batteries gave 320.049 MWh under them. The call got 8.609 of 8.333 MWh.
The order got 7.48 of 8.33 MWh and the fleet was off target for 30.1 s, 16.6 s of them infeasible. No sale needed an
alarm.

## Seven market seeds that the check failed wrongly

At 45263c7, seven of 20,000 `market` seeds failed the settlement check. In each, a floor or a lack of energy kept the
fleet far from its target, and settlement divided the metered energy by its rules. The bound on a sale's error was wrong.

| Seeds | What happened | The bound now |
| --- | --- | --- |
| 1208, 9608 | Sites charged for a floor during the fleet's sold charge. The bound gave that error to a region's order to discharge, although the region's meters showed that the order had its energy. | A region's order yields only in the direction of the fleet's sales and calls. Otherwise it bears only its region's shortfall. |
| 2956, 4598 | Calls took nearly all energy. The bound gave the shortfall to a fleet order, which added nothing to the regional sale that it included. | A fleet order bears only what it adds to the regions' targets. |
| 16632, 14554 | A call that owed energy ran on for 5.4 s. It took a sale's energy in one seed, and displaced a sold charge in the other. | It counts a call's power, or the displaced sale, while that call owes energy and may run on. |
| 14923 | The fleet charged too much in a period in which a region carried a part of its sale. The period's totals showed no need for that part, so the region kept it. | A regional sale may keep what it carried, up to the fleet's mean error in the period. |

To compare strictness, settlement was changed to move 10% of a scope's first trade to its second. Counting the mean error
for the fleet's sales too hid that fault in seed 7, so it counts only for regional ones. The old and the new bound
then both failed the same 20 of the first 110 seeds.

Two results follow the rules but may surprise a trader, and are unchanged. In seed 2956 the calls took all 123 MW, yet the
regional sale got 20 MW and the fleet order -20 MW, because a trade against the others gets its request. In seed 1208 a
sold charge of 11.6 MW was settled at 79 MW, because the charge for a floor counts as the imbalance of the running trade.
