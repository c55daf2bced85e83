# Units of reports and programs were not checked

ID: connect-16

A model tester of the OpenADR client found that 1.1 kWh were reported as -1100 KWH, and that a program's unit W was
ignored, so that 100 kW became 100 MW.

**Cause.** Only an event's own payload descriptors were read.

**Fix.** One check covers payloads and report descriptors, with the program's descriptors as defaults.

**Test.** `TestReportsUnitsMustMatchTheScale` and `TestProgramsUnitsApplyWhereAnEventStatesNone`. It failed without the
fix.

**Cost.** One request for the program at each poll that lists an event.
