# A site that may not export let shares take the release of a call

ID: fixes8-2

A model tester ended one of two calls in a split, and the other fell to 0 of 600 kW. That was a regression.

**Cause.** `planIncreases` counted free energy that cannot reach the call.

**Fix.** Shares take only the energy that a site lacks the power to deliver, and the surplus of the rest. The test also
showed that the round that took the surplus resumed an order for the same energy, so `planCall` now subtracts its round's
increases.

**Test.** `TestCallKeepsItsReleaseBesideASiteWithAnExportLimit`.

**Cost.** More passes over the sites in each allocation round of a call. It was not measured.
