# A host's reboot lost the next update of a slow register

ID: fixes4-8

- **Found by:** a model developer, in a test. Real processes confirmed it, with an emptied runtime directory.
- **Symptom:** 54 of 1,722 Wh were stored, at a site that stayed idle after the reboot.
- **Cause:** The energy that the register had yet to show was known only on tmpfs, so its update looked like a spike.
- **Fix:** The checkpoint is copied to disk once for each value at which a register lags. A boot without a checkpoint
  uses it like an expired one. An old copy explains nothing once the register has risen by its balance.
- **Test:** `TestHostRebootKeepsTheBalanceOfALaggingRegister`.
- **Rejected or left:** A replaced host has no copy: `TestKnownIssueNewHostMissesTheUpdateOfASlowRegisterAtAnIdleSite`.
  An update during the downtime is missed, like [any energy in it](../dispatch/spare-counts-recharge-twice.md).
- **Failed attempt:** Every boot without a checkpoint accepted a first update without power. That passed the known issue's
  test, but `TestRegisterThatDeviatesAndReturnsAddsNoEnergy` then accepted a spike of the register, which has the same samples.
- **Cost:** The file `meter.v1`, and a synced write for each update of a lagging register, and [as its lag grows](../upgrades/old-checkpoint-copy-loses-update.md).
