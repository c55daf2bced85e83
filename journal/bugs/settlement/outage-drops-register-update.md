# A Modbus outage dropped an update of a slow register

ID: clients6-2

- **Found by:** a model tester, on real processes. It was a regression of [site-4](../sites/register-dip-adds-energy.md).
- **Symptom:** 4,632 of 8,800 Wh, after 40 s without the link in a recharge.
- **Cause:** A failed read counted as zero power, so the next update was unexplained and started a meter epoch. After an
  update within the outage, the balance also forgot all but the last 2 s.
- **Fix:** While the inverter is unreachable, the balance includes each command that may still run, and an island's
  backup. The fall of the charge bounds a blackout that began in the outage. A new value may lack any energy since the
  register's last valid sample.
- **Test:** `TestRechargeDuringAnOutageOfTheInverterLinkIsCounted`, `TestBlackoutDuringAnOutageOfTheInverterLinkIsCounted`.
- **Rerun:** `modbus-outage-drops-register-update` counts 8,801 of 8,801 Wh.
- **Rejected or left:** Assuming the last power for the whole outage would count a later dip's return as energy
  (`TestRegisterDipAfterAnOutageOfTheInverterLinkAddsNoEnergy`). A blackout that starts and ends within an outage, and
  takes less than the measurement error of the charge, was [fixed later](short-blackout-in-outage.md).
- **Cost:** A spike within what those commands could have delivered counts as energy.
