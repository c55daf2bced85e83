# A controller uploaded another site's readings as its own

ID: site-5

- **Found by:** a model tester, on real processes.
- **Symptom:** After enrollment as a second site, 2,000 Wh counted at both.
- **Cause:** The spool named no site.
- **Fix:** `data_directory/site-id` names it, and another site refuses to start there.
- **Test:** `TestDataDirectoryOfAnotherSiteIsRefused`.
- **Rerun:** `reused-controller-counts-energy-twice` passes.
- **Rejected or left:** A directory of an earlier release belongs to the first site that opens it.
- **Cost:** A new file, which earlier releases ignore.
