# An award is accepted while its sites must recharge

- **Found:** By the `awards` seeds 4062, 7008 and 8117. Not run on real processes.
- **How it showed:** A raise forced a fleet to charge at 26 MW. An award of 9 MW down was accepted for that time, and missed every value.
- **Cause:** Admission tolerates a shortfall that the position had before the request. That of the scope's target was there already if another award or trade
  gave it a target. The award's own check asks only for power and empty capacity in its direction, which a charging fleet has.
- **Fix:** `absorbsNewAward` refuses an award for a time in which the sites of a target in its scope cannot even rest. A shortfall that a curtailment removes is still tolerated.
- **Test:** `TestAwardIsRefusedWhileItsSitesMustRecharge`.
- **Cost:** Such awards are refused, as they already were in a scope without a target.
