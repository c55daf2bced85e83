# Prices stayed unused after the program was corrected

ID: clients3

A model tester of the connectors found that once the utility had corrected its program's units, the alarm ended, but the
event's prices did not replace the operator's.

**Cause.** The invalid event was marked as applied, and only a change of the event cleared that.

**Fix.** A change of the program's units clears it for each event that was invalid.

**Test.** `TestPricesApplyOnceTheProgramsUnitsAreCorrected` failed without the fix. The tester's script passes.

**Cost.** It cost nothing measurable.
