# A signal of its own scope makes a stopped sale complete

- **Found:** By an independent tester (a model), on real processes, without a fault. A stopped group had a sale of 180 kW and a signal of -180 kW. The sale was
  `complete` with 1,399 of 1,400 Wh, while its risk named the whole 180 kW. Likewise an award with a precision of 0 got its whole energy beside an opposite
  order that was curtailed to zero. aedc7887 has it too.
- **Cause, from the code:** `planReachBounds` saves a bound only beside an outer claim, and `divideAmongTrades` gives each of a scope's opposite trades its request.
- **Test:** `TestKnownIssueStoppedSaleBesideItsOwnSignalHasAReachBound` and `tests/cases/own-signal-pays-stopped-sale`.
- **Status:** Open.
