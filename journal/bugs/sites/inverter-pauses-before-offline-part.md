# A SunSpec inverter paused before its offline part

- **Found:** By an independent tester (a model), on real processes. It fell from 200 kW to 0 W for 1.7 s at the end of
  its lease.
- **Cause:** Every command ended with the lease. The inverter's timer counts whole seconds, and a command below 2 s was
  dropped.
- **Fix:** A command whose power the offline setpoint covers may last into that setpoint.
- **Test:** `TestInverterContinuesIntoItsOfflineTimetable`,
  `TestOnlyThePowerOfTheOfflineTimetableOutlastsTheLeaseOfAPausedController`.
- **Cost:** A higher leased power falls to the offline one up to 4 s before the lease ends, where it fell to zero up to
  2 s before.
