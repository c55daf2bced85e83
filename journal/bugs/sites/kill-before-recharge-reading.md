# A kill before the first reading of a recharge dropped the update of a slow register

ID: site-18

- **Found by:** a model tester, by reading. A deterministic test confirms it.
- **Symptom:** The next update of the charge register was missing from the totals.
- **Cause:** The boot estimated the energy of the downtime from the checkpoint's power, which was still zero.
- **Fix:** The estimate also uses the first sample's power, and rated power if the charge has risen.
- **Test:** `TestKillBeforeTheFirstReadingOfARechargeKeepsTheUpdateOfASlowRegister`.
