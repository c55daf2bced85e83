# Commands that are safe without a controller

## Problem

A controller can be killed or paused at any instruction while its last command runs on. The battery must stay above the floor
(P1, S2), and acknowledged energy must stay in it (E1). The dispatcher also needs steady power: each change at a site is a status
message and a correction elsewhere.

## Approaching the floor

Measured on virtual time: 600 kWh, 300 kW, 3 kWh above the floor, full discharge granted once a second.

| Option | Power changes | Result |
| --- | --- | --- |
| Fixed 4 s timeout, power = headroom / timeout | 13, over 8 s | Power decays at every tick and every envelope. |
| Keep the running power, shorten the timeout | 1 | Chosen. The site wakes at the command's end and reports it. |
| Always offer rated power, shorten the timeout (reasoned only) | | 5 Wh of headroom would be offered as 300 kW and last 57 ms. |

So a new or higher power must be sustainable for 4 s, and the running one continues to the rest level.
The timeout is two ticks: one late tick costs no power, and a dead site's power is gone in 4 s. Other values were not tried.

## A pause between the sample and the write

- A relative timeout would start late and outlast the lease. `Command.Timeout` therefore counts from `IssuedAt`. A real driver
  keeps a small window between its own subtraction and the bus write; the margin of two guard bands has to cover it.
- The previous command runs during the pause. Refusing commands older than 250 ms would fail under CPU load, and reading the
  device again after each write would double bus traffic (both reasoned only). Instead the bound integrates the higher of the
  old and the new power, which needs no assumption about the pause.

The first bound was wrong. It counted only the old command's *excess power*, and missed an old command of equal power that
*lasts longer* than its replacement. The property test found it in its 37th case: raise the floor during a discharge and pause
2.25 s before the write, and the battery ends 7 Wh above the acknowledged energy instead of 151 Wh. After the fix 30,000 cases of
200 steps passed.

The step that stops a discharge before a raise is recorded also started the recharge. A controller that paused before its next tick then
left a 5-minute charge that the recorded floors did not justify, and `verify` reported P4 in 3 of 5 runs of
`stopped-controllers.yaml`. That step now only stops the discharge; three further runs passed, and a unit test checks the order.

## Levels

If discharge ended at the edge of the guard band, self-discharge would lower the acknowledgement within minutes, and E2 would
lower `confirmed`. Discharge ends at two bands and recharge starts at 1.25, so the acknowledgement equals the floor in every
report of a 12-hour test on the floor.

A restarted site knows no floor. Treating its starting charge as the rest level lets each restart give up part of a band:
with a restart every 30 minutes for a day, the charge ended 298 Wh below the floor. The starting charge is the recharge threshold instead.

## Do the tests notice?

Thirteen rules were removed one at a time. Three removals survived the first test set: stopping discharge before a raised floor
is recorded, the timeout budget for a lower setpoint, and the unknown command of the previous boot. The property test has slack of
a guard band and ignores hold mode. Each now has a direct test, and all thirteen removals fail.

## A recharge across a restart

A restarted site holds its charge. But a charge above 90% of rated power that is running at the start continues until its command
times out, so that a restart does not interrupt a recharge toward a pending floor (E7). Any other command is replaced at once.
