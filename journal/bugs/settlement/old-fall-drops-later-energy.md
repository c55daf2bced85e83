# A register's old fall dropped the energy of a later Modbus outage

ID: clients6-10

- **Found by:** a model tester, on real processes. It was a regression of [site-4](../sites/register-dip-adds-energy.md).
- **Symptom:** 1,174 of 5,615 Wh, after a lasting fall of 500 Wh.
- **Cause:** The recharge in the outage was unexplained, so it counted as the fall's return.
- **Fix:** The balance [includes the outage](outage-drops-register-update.md).
- **Test:** `TestRechargeDuringAnOutageOfTheInverterLinkIsCounted`.
- **Rerun:** `old-register-fall-drops-later-energy` counts 5,613 of 5,613 Wh.
- **Rejected or left:** An expiry of the fall would count a late return as energy. A true return within an outage still
  starts an epoch, and so loses that outage's energy.
- **Cost:** None.
