# New settings lifted a running limit

- **Found:** By an independent tester (a model), on real processes. Settings without the mapping took the battery from
  40 to 250 kW, without a warning.
- **Cause:** The next poll removed a limit that had no mapping.
- **Fix:** Such settings need `free_sites`, like the replacement of a limit.
- **Test:** `TestSettingsEndARunningLimitOnlyWithThatIntent`.
- **Cost:** One more flag for that change.
