# Inverters without a serial number delay a sale under a limit

- **Found:** By an independent tester (a model), on real processes, without a fault. An order filled a limit, and another group's sale started 5.9 s late.
  With serial numbers it started on time. In aedc7887 the sale had not started after 15 s.
- **Cause:** `describeLimitedSite` sets `IsSlow` from `InverterID`, which is zero without a serial number. The allowance then moves 1.5 s ahead instead of 8 s.
- **Test:** `TestKnownIssueInverterWithoutASerialNumberYieldsItsAllowanceEarly` and `tests/cases/inverter-without-serial-delays-sale`.
- **Status:** Open.
