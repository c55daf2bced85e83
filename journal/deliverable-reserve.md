# Counting deliverable reserve

## Problem

The ledger counted stored energy. 6.18 MWh would have delivered 5.87 MWh of a 6 MWh commitment, and a site with an export limit of 0 counted in full.

## Options

These were argued, not measured.

1. Multiply the commitment by one factor. It is wrong for a fleet of unequal efficiencies, and ignores export limits.
2. Correct only the allocator. The state machine would then accept a lowering that breaks the commitment, and the reports would stay wrong.
3. Keep shares as stored energy, because floors are, and convert each row when it enters a total. Chosen.

The allocator works in delivered energy and needed no change. The loss is an integer in parts per million, so converting a result back is exact.

## Upgrade

Switching at once would show a 5% deficit on a cluster without a contingency. The allocator therefore uses the new measure at once, and the
ledger switches when its new totals cover the requirement, or when capacity never can. Until then the totals overstate the reserve, as before.
A change of the call duration takes the same path.

## Mistake

The switch to stacked accounting still compared stored energy with the commitment. The simulation's long profiles found deficits of 1 to 5%.
