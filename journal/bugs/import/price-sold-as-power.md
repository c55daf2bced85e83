# The price column was sold as the power

ID: inputs-15

A model tester of the file imports found that `price_eur_mwh` was sold as 85.5 kW.

**Cause.** Without `/` or `per`, the unit of a price looked like an energy.

**Fix.** A currency before the unit makes it a price, and no column that names money can be the value.

**Test.** `TestEquivalentSchedulesSellTheSame` failed without the fix. The tester's script and its control pass.

**Cost.** It cost nothing measurable.
