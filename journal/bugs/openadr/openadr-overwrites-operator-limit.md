# Open: a poll replaces an operator's limit

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. An operator lowered `openadr-discharge` to 40 kW, without a
  warning. The next poll restored the event's 200 kW, without an alarm. aedc7887 has it too.
- **Cause:** The API accepts that name, and `saveLimits` checks a limit's actor only before a removal.
- **Test:** `tests/cases/openadr-overwrites-operator-limit/cmd.sh`. The bug is open.
