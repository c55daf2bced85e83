# A second controller does not take over the meter while writes are refused (open)

ID: fixes10a-9

- **Found by:** a model tester, on real processes. It is a cost of [the election](blackout-counted-twice.md).
- **Symptom:** Two controllers shared an inverter that refuses setpoints in an island, and the reporting one was stopped
  in a blackout. The other flagged its readings `meter_invalid` until after the blackout: 480 of 6,168 Wh were metered.
- **Cause:** The controllers see each other only through their writes. Without writes, the registers are the same
  whether the other one runs or not, so the secondary keeps its role.
- **Failed attempt:** Letting the role expire makes both report in every such blackout, with neither stopped
  (`TestOneOfTwoDriversReportsEnergyWhileWritesAreRefused` then fails). That is worse, because it needs one event fewer and
  its wrong readings count as valid. A fix needs the center to know which sites share an inverter, and was not built.
- **Test:** `TestKnownIssueSecondaryDriverDoesNotTakeOverWhileWritesAreRefused`.
- **Second failed attempt:** A prototype listed the gaps over the runs of both sites of the inverter, which the center now knows.
  With 1,000 of 6,000 Wh stored, it found the other 5,000 Wh if the secondary had never had a valid reading. If it had three
  before the election, as one does that starts at an idle battery, it found nothing: a run keeps only its first and last registers,
  and not those of its takeover. The readings have them, but totals must not change when those expire. A fix needs these registers
  in the site's state, and so a new version of the telemetry log.
