# A reserve that was raised during a call stopped it without a warning (core3-2)

**Found.** A model tester raised client reserves 5 s into a call. The call fell to 0 W, and the answer said nothing.

**Cause.** The released energy is free charge, and a floor outranks a call (D1).

**Fix.** That rank stays. The answer to a higher reserve, or to a temporary raise that needs its charge before the call
ends, now names the call. `standby_call_short` follows if it falls short.

**Test.** `TestHigherFloorNamesTheCallThatItOutranks`.

**Cost.** None. The call still loses that energy.

**Open.** Keeping the energy for the call would need a client's reserve that the battery already holds to be spent or
refused, against P1 and D1. `TestKnownIssueReserveRaisedDuringACallTakesItsEnergy` is expected to fail.
