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
