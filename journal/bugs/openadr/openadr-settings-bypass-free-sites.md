# Settings still end a utility's limit without --free-sites

- **Found:** By an independent tester (a model), on real processes. G2: after `openadr disable`, settings with
  another payload type were accepted without a warning, and the limit was removed. So was a limit from `default_w`,
  by a mapping without that field (`TRIGGER=default`), and one of an event by another `program_id`.
- **Cause:** `checkMappedLimits` takes the former payload types from the present settings, which are empty while
  the client is disabled. It compares neither the default nor the program.
- **Test:** `tests/cases/openadr-settings-bypass-free-sites`. aedc7887 fails it too.
- **State:** Open.
