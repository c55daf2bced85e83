# A call that starts beside silent sites

**Problem.** A frozen controller and a cut send the center the same messages. Every call counted the sites that had fallen silent
before it at zero, so after a cut the fleet exceeded its target by their discharge for up to a lease. That contradicts D3, and was the most frequent
kind of [failing seed](failing-seeds.md), about 1 in 1,900.

## Options

The runs are on real processes, one for each figure. 40 of 120 sites fall silent for 25 s while they state 8.3 MW. A call of 15 MW follows 6 s later, beside an order of 1 MW.

| Rule | Frozen, call of 10 s (41.7 kWh) | Frozen, call of 60 s (250 kWh) | Cut, call of 60 s |
| --- | --- | --- | --- |
| Count them at zero ([earlier runs](bugs/calls/call-beside-frozen-controllers.md)) | Delivered | Not run | Over the target by their power |
| Count their statements (earlier runs) | 21.6 kWh | Not run | Not run |
| Count their statements, except in a short call, and catch up with power | 45.8 kWh | 243.8 kWh, a violation | 254.2 kWh, no violation |
| The same, and later trades make up for nothing | Not run | 252.6 kWh, no violation | Not run |

The last row is built. It has three parts:

- **A call counts a silent site at its statement.** The exception is a call of at most twice a statement's length (43 s)
  that would lack more energy than it may
  run on for. It can end before a frozen site returns, so no catch-up could serve it. Removing the exception too would need an excuse in the check of calls.
- **Energy that the registers refute is made up with power,** unless the call can run on for it. Running on covers 4 s plus 1% of the duration, so a call of 30 minutes
  needs no catch-up. This needs cluster version 6.
- **A trade bears a loss only as far as it had delivered by then.** The correction took any shortfall from the surplus beyond the call first, and that surplus grew for as long as an
  order ran. So the order's later energy cancelled the correction step by step. A freeze during a call had the same defect.

## What remains

- The short call of the exception still exceeds its target after a cut. Nothing tells the two cases apart, so its answer warns of that power.
- If a frozen controller does not return during the call, the call lacks its power for up to a lease, as after a freeze during a call. Only the metered result shows it.

With a limit of one statement, a second reader found that calls of 22 to 36 s got 31 to 58% of their energy beside a controller that stayed frozen.
My first rule also had no condition on the energy. `minute` seed 264 then still failed: its call of 16.7 s depended on a silent site for 13% of its power.

**Tests.** `TestCallCountsASilentSiteAtItsStatement`, `TestCallMakesUpForAControllerThatFrozeBeforeIt`, `TestLaterOrderMakesUpForNoneOfACallsEnergy`,
and the tests that start with `TestShortCall`.
