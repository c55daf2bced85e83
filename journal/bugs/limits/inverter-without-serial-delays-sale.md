# Inverters without a serial number delayed a sale under a limit

- **Found:** By an independent tester (a model), on real processes, without a fault. An order filled a limit, and another group's sale started 5.9 s late.
  With serial numbers it started on time. In aedc7887 the sale had not started after 15 s.
- **Cause:** `describeLimitedSite` set `IsSlow` from `InverterID`, which is zero without a serial number. The allowance then moved 1.5 s ahead instead of 8 s.
- **Fix:** A status states how long its measured power can repeat (`PowerUpdateSeconds`). The test that was expected to fail now sets that field.
- **Test:** `TestInverterWithoutASerialNumberYieldsItsAllowanceEarly` and `tests/cases/inverter-without-serial-delays-sale`.
- **Cost:** Three bytes in a SunSpec site's status. It needs a controller and a gateway of this release.
