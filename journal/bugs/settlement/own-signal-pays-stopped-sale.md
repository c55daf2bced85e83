# A signal of its own scope makes a stopped sale complete

- **Found:** By an independent tester (a model), on real processes, without a fault. A stopped group had a sale of 180 kW and a signal of -180 kW. The sale was
  `complete` with 1,399 of 1,400 Wh, while its risk named the whole 180 kW. Likewise an award with a precision of 0 got its whole energy beside an opposite
  order that was curtailed to zero. aedc7887 has it too.
- **Cause:** `planReachBounds` saved a bound only beside an outer claim, and `divideAmongTrades` gave each of a scope's opposite trades its request.
- **Fix:** The leader also saves the physical reach of a scope that could not deliver a trade to which its signal or award adds. Settlement
  limits the order or the schedules to it, and then their sum with the signal. The saved `Range` could not serve, because it leaves out
  bands and curtailments of the net target: a signal that was curtailed to the size of a sale would have cost a healthy scope that sale.
  A first version counted the allowances, and credited nothing once another group's order had taken those that the net target did not
  need. It now counts the limits around the scope, and [those inside it](opposite-schedules-pay-stopped-scope.md).
- **Test:** `TestSaleBesideItsOwnSignalIsBoundedByItsLimitAndNotByItsAllowance`,
  `TestStoppedSaleBesideItsOwnSignalHasAReachBound`, `TestOppositeTradesOfOneScopeCancelOnlyReachableEnergy` and `tests/cases/own-signal-pays-stopped-sale`.
- **Cost:** Three more fields in an update of a bound. A line with a bound stores 200 spans in a record instead of 400, or it could exceed 64 KiB.
- **Left, from the code:** Opposite trades still cancel each other in a
  time that two passes cover after a clock step back.
- **Status:** Fixed.
