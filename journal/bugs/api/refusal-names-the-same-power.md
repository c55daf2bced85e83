# A refusal said that the requested power would fit

**Found.** A model tester once read "asks for 159 W, and 159 W would fit".

**Cause.** Found by reading, as that run was not kept. The search for the failing interval assumed that the intervals
up to the failure's time fail by themselves, but later ones change how earlier ones are divided. Separately, two powers
above 10 kW could round to the same kilowatt.

**Fix.** The search checks that assumption, and close powers are given in watts.

**Test.** `TestRefusalNamesAPowerBelowTheRequestedOne`.

**Cost.** One more solve for a refusal.
