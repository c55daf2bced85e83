# Carried energy never returned to the commitment (fixes4-7)

**Found.** A model tester superseded an event with a short one, and then deleted the first. Beside an operator's call
the commitment stayed at 222 of 1,130 kWh, and an order sold the rest.

**Cause.** A call that completed with energy for its followers returned it only if it was ended early.

**Fix.** Any closed call returns what it still carries.

**Test.** `TestCarriedEnergyReturnsIfNoCallFollows`.

**Cost.** A pass over the calls for each entry during a call. The energy returns only when the carrying call ends, and
is kept from trades until then.
