# A backup always failed on a link that needed over 60 s for the control state

ID: ops12-10

- **Found by:** a model tester, with 40,000 registered sites and a proxy of 42 kB/s.
- **Cause:** The buffered control state went out in one write, under one deadline.
- **Fix:** The deadline applies to each 256 KiB.
- **Test:** `TestLargeWriteOfABackupRenewsItsDeadline` failed without the fix. The tester's script then saved and verified a
  backup in 161 s.
- **Cost:** None measured.
