# In a deficit and a split, ending one call stopped another

ID: fixes8-5

A model tester saw the second call fall to 0 of 600 kW.

**Cause.** `computeLossDuringCalls` derived the loss from the confirmed reserve and the uncalled commitment. Returned energy
and expiries change those too.

**Fix.** The loss is the enforced deficit beyond the one that the calls found (fixes8-4).

**Test.** `TestCallInADeficitKeepsItsReleaseInASplit`.

**Cost.** None was measured.
