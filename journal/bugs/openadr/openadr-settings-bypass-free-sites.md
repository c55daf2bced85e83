# Settings still end a utility's limit without --free-sites

- **Found:** By an independent tester (a model), on real processes. G2: after `openadr disable`, settings with
  another payload type were accepted without a warning, and the limit was removed. So was a limit from `default_w`,
  by a mapping without that field (`TRIGGER=default`), and one of an event by another `program_id`.
- **Cause:** `checkMappedLimits` takes the former payload types from the present settings, which are empty while
  the client is disabled. It compares neither the default nor the program.
- **Fix:** The check takes a disabled client's payload types from the mappings of its last poll, and also compares the
  default and the program.
- **Test:** `TestSettingsOfADisabledClientEndALimitOnlyWithThatIntent`,
  `TestSettingsWithoutTheDefaultOrProgramOfALimitNeedThatIntent`, and
  `tests/cases/openadr-settings-bypass-free-sites`.
- **State:** Open for another `program_id` after `openadr disable`, because the state does not keep the former one:
  `TestKnownIssueAnotherProgramOfADisabledClientEndsALimitOnlyWithThatIntent`.
