# Three `limits` seeds that missed a target

Found by the seed sweeps, and traced at d5ba740b. None exceeded a limit.

| Seed | What happened | State |
| --- | --- | --- |
| 1285 | A group with an order of -0.33 MW had only a site without a lease, and an inner order of 0.55 MW. Its reach included what that inner scope may carry for a fleet purchase, so dispatch took the group's order for reachable. Another region then offset the 0.55 MW, and charged with 2.98 MW for a purchase of 2.43 MW. | Fixed: a scope's reach has carried power only in the direction of the `OnTop` that is counted. `TestPowerThatAnInnerScopeCouldOnlyCarryIsNoPartOfItsReach` |
| 1389 | A region's order of -3.6 MW, under a charge limit of 1.8 MW, absorbed a fleet signal of 1.4 MW. | [Fixed](../trading/unreachable-order-absorbs-signal.md). |
| 1122 | A raised reserve made the only site in contact recharge with 98 MW, while the other three were cut off. No setpoint could have changed that. The check expects one of those at the 6.8 MW of its last envelope. It ran at 4.4 MW, which with the other two was exactly the order. | [An error of the check](../checkers/recharge-that-starts-again.md), which is fixed. |
