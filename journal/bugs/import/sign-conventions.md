# More ways to state a purchase were sold as a discharge

ID: clients3-6

A model tester of the connectors found that `Charge (+) Discharge (-)` and a column `is_buy` were ignored.

**Cause.** A heading with both directions and both signs passed, and the names of other columns were not checked for a
direction.

**Fix.** Directions and signs are paired in their order. A column of flags whose name is a direction is refused.

**Test.** `TestScheduleWithAnUnreadMeaningIsRefused` failed without the fix. The tester's script passes.

**Cost.** It cost nothing measurable.
