# A limit was sold in place of the energy

ID: inputs-16

A model tester of the file imports found that `Max MW` was preferred to `Sold (MWh)`.

**Cause.** Any power outranked any energy, without a comparison.

**Fix.** Limits are no candidates. A power and an energy must agree within 5%, and any other two candidates need
`--schedule-column`.

**Test.** `TestEquivalentSchedulesSellTheSame` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
