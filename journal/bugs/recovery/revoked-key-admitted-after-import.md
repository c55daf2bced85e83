# A key that `--revoke-site` named was admitted once its site was imported again

ID: ops12-3

- **Found by:** a model tester, on real processes.
- **Cause:** A recovery only warned of an ID that the data lacked. A new site admits any key that the root has signed.
- **Fix:** The state keeps those IDs, and such a site is added as revoked. Only a recovery fills the list, so earlier logs
  replay as before.
- **Test:** `TestSiteThatARecoveryRevokedIsAddedAsRevoked` failed without the fix. The tester's script failed before and
  passed after.
- **Cost:** Such a site must enroll.
