# The choice of the column was too strict and too lax

ID: fixes4-5

A model tester of the fixes found that `Discharge (kW),SOC %` was refused, and that `Committed capacity (kW),Site power
(kW)` sold the second column (fixes4-6).

**Cause.** The fix of clients3-5 treated a state of charge like a limit, and any name with `power` like a sale.

**Fix.** A level or a percentage is never the sale, and a column of the building's never displaces a limit.

**Test.** `TestEquivalentSchedulesSellTheSame` and `TestScheduleWithAnUnreadMeaningIsRefused` failed without the fix.

**Cost.** It cost nothing measurable.
