# Open: under a limit, a battery below its floor gets no `SoCRsvMin`

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. A new battery charged under a limit with a `SoCRsvMin`
  of 0%. With its controller dead, a blackout took the maker's minimum. aedc7887 has it too.
- **Cause:** `applyAllowance`, like `planCommand` under a stop, omits a `MinimumReserve` above the charge, and writes no lower
  one.
- **Test:** `tests/cases/limit-leaves-inverter-without-minimum/cmd.sh`. The bug is open.
