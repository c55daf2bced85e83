# Open: a report omits the part of an event before a restore

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. The backup was older than a running event with a fixed
  start. The utility's report had 1.96 of 4.0 metered kWh, without `ESTIMATED` or an alarm. aedc7887 has it too.
- **Cause:** `buildReport` sums only saved calls, and `markPossibleRepetitions` covers only events that start on receipt.
- **Test:** `tests/cases/restore-halves-openadr-report/cmd.sh`. The bug is open.
