# The offline coverage omits what no timetable holds

- **Found:** By an independent tester (a model), on real processes. A sale of 440 kWh in 240 intervals showed 101 kWh due and 100% covered, without an alarm.
- **Cause:** The due energy came from the profile, which ends after the 56 changes that a timetable can hold.
- **Fix:** The profile keeps the omitted slots, and the coverage counts them as due. The division of the parts does not read them.
- **Test:** `TestCoverageIncludesTheIntervalsThatNoTimetableHolds`.
- **Cost:** Such a sale now raises `offline_uncovered`.
