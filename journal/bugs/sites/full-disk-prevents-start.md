# A SunSpec controller did not start on a full disk

ID: site-16

- **Found by:** a model tester, on real processes.
- **Symptom:** Exit status 1 without a data directory.
- **Cause:** The lock against a second controller needed that directory.
- **Fix:** An absent directory is not locked. The checkpoint file on tmpfs is locked too.
- **Test:** `TestInverterWithoutADataDirectoryStartsAndHasOneController`.
- **Rerun:** `full-disk-prevents-start` passes.
- **Cost:** None.
