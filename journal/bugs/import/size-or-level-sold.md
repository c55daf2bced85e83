# A battery's size or level was sold

ID: clients6-7

A model tester found that `Battery size MW` was sold beside `Contracted capacity MW`, and saw `Sell MW,Buy` drop its
purchases.

**Cause.** The fix of fixes4-5 took any name with "battery" for a sale, and any with "SoC" for a level.

**Fix.** "Battery" names a sale only with nothing but a unit. A power or a named sale is no level. A column named `Buy`
is an amount.

**Test.** New rows of `TestScheduleWithAnUnreadMeaningIsRefused` and `TestEquivalentSchedulesSellTheSame` failed without
the fix.

**Cost.** More files need `--schedule-column`.
