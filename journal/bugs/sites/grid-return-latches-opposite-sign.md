# Open: a healthy inverter gets `opposite_sign` after a blackout

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. The grid returned to nearly empty batteries whose `W`
  was 4.9 s old. Two of eight never refilled. aedc7887 has it too.
- **Cause:** `provesOppositeSign` takes the island's old discharge for the response to the refill. Near the floor a backup
  command has no power, so `recordCommand` sets no `discharge.commandEnd`, which is the only guard.
- **Test:** `tests/cases/grid-return-latches-opposite-sign/cmd.sh`. The bug is open.
