# An order beyond its region's power took the power of a fleet award

Found by an independent tester (a model). An order of 1 MW for a region of 300 kW was curtailed to 900 kW, and the award got 300 of 400 kW. The
excess was computed from the reachable part, and subtracted from the whole order.

The unreachable part is now removed first. `TestOrderBeyondItsRegionLeavesThePowerOfAFleetAward` shows it. Cost: none.
