# A SunSpec site exceeds its import limit at the end of its lease

- **Found:** By an independent tester (a model), on real processes. TRD9, F1: in a cut, a site with an offline
  part of 30 kW imported 270 kW against a limit of 200 kW for 3.7 s. That duration is new in 0d3c2ea8: aedc7887
  imports 300 kW for 1.7 s, as both do without an offline part (`TRIGGER=fallback`).
- **Cause:** `continueOffline` lowers the power to the offline setpoint after `selectPower` has applied the import
  limit. Without an offline part, `planCommand` ends the command with the lease and drops one below `MinTimeout`,
  although the fallback needs the same power.
- **Fix:** `continueOffline` also lets the discharge that the import limit requires outlast the lease, and lowers no
  power below it.
- **Test:** `TestInverterKeepsItsImportLimitAtTheEndOfItsLease`, and `tests/cases/lease-end-interrupts-import-limit`.
- **Cost:** A higher leased power falls to the required one up to 4 s before the lease ends. A command that holds only
  a demand limit, or exceeds the fallback allowance, still ends with the lease.
