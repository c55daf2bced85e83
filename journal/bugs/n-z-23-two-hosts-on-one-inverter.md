# Two hosts on one inverter count its energy twice (open)

- **Found by:** a model developer, by reasoning. A test with two controllers confirms it.
- **Symptom:** Both controllers report the inverter's registers under their own meter epochs, so the totals hold its
  energy twice.
- **Cause:** The locks that exclude a second controller cover one host. Controllers that write equal setpoints cause no
  `conflict`.
- **Fix:** None. No required point can hold a client's name.
- **Test:** `TestKnownIssueTwoHostsOnOneInverterCountItsEnergyTwice`.
- **Rejected or left:** By reasoning only: dropping the energy under `conflict` loses that of a site whose inverter was
  reset, and misses equal setpoints. The center could compare serial numbers, but `SN` is optional, and no message
  carries it. An epoch from the serial number [books false energy after a reset](../sunspec-driver.md).
