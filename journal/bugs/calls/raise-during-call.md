# A reserve that was raised during a call stopped it without a warning (core3-2)

**Found.** A model tester raised client reserves 5 s into a call. The call fell to 0 W, and the answer said nothing.

**Cause.** The released energy is free charge, and a floor outranks a call (D1).

**Fix.** That rank stays. The answer to a higher reserve, or to a temporary raise that needs its charge before the call
ends, now names the call. `standby_call_short` follows if it falls short.

**Test.** `TestHigherFloorNamesTheCallThatItOutranks`.

**Cost.** None. The call still loses that energy.

**Open, because the claims exclude each other.** Without free charge or a contingency, the batteries hold exactly the old floors,
the remaining commitment and the call. Higher floors take their energy from one of the three, and the call ranks last (D1).
In `TestKnownIssueReserveRaisedDuringACallTakesItsEnergy` it lacks 38 kWh, which is the raise after losses. With the default
contingency it lacks under a second of its power.

**Failed attempt.** Deferring the new reserve in the entry that saves it cut the shortfall to 0.8 kWh. But the call then took 19 more of
the 20 sites below a saved floor that their batteries had held, against P1.
