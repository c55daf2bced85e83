# Open: a controller's restart in a blackout interrupts the backup

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. A building that ran on its client's reserve had no
  supply for 3 to 4 s after its controller restarted with contact. aedc7887 has it too.
- **Cause:** The 3 s of `releaseFloors` start again with the process, and `planCommand` meanwhile writes the whole floor into
  `SoCRsvMin`.
- **Test:** `tests/cases/restart-in-blackout-interrupts-backup/cmd.sh`. The bug is open.
