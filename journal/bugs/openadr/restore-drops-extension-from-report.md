# After a restore, a utility's report lacked a lost modification, and was not marked

- **Found by** an independent tester (a model), on real processes. aedc7887 has it too.
- **How it showed.** The backup held a running call, and the utility then extended its interval. After the restore the report had 2,027 of
  3,655 Wh, without `ESTIMATED` or an alarm. A whole interval that was added and ran after the backup was omitted in the same way.
- **Cause.** The check asked whether a call was the first of its interval, and not whether the saved calls cover the requested time.
- **Fix.** `mayLackLostCall` compares the event's intervals with its calls within each of `State.LostPeriods`. A gap makes every interval of
  the report `ESTIMATED`, and raises the alarm for as long as the event is kept.
- **Not fixed.** The report still lacks that energy. A lost call has no run to meter, and an invented one would be paid as a call.
- **Tests.** `lost_call_test.go` in `openadr`, and `tests/cases/restore-drops-extension-from-report`.
- **Cost.** An event that another one outranked in the lost time is marked too.
