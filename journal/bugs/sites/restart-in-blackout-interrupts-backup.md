# A controller's restart in a blackout interrupted the backup

- **Found:** By an independent tester (a model), on real processes. A building on its client's reserve had no supply for
  3 to 4 s.
- **Cause:** The 3 s that confirm an island start again with the process, which meanwhile wrote the whole floor into
  `SoCRsvMin`.
- **Fix:** An unconfirmed island raises no reserve of the device.
- **Test:** `TestRestartInAnIslandDoesNotRaiseTheMinimumReserve`, `tests/cases/restart-in-blackout-interrupts-backup`.
- **Cost:** An inverter that first meets its controller in a blackout gets its reserve 3 s later.
