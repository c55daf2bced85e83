# An outer signal offset an award's value when the other sites were nearly empty

- **Found:** By a developer (a model), during the work on [award-ranks](../../award-ranks.md).
- **How it showed:** A region's award got a value of -150 kW beside a fleet signal of 300 kW. The region stayed at 0 W, and the other sites fell to 150 kW.
- **Cause:** An inner scope carries what the other sites cannot sustain for a minute, and resting is always sustainable.
- **Fix:** If only signals are around it, an award's scope carries after the other sites have used all their available power (`Target.DefersCarrying`).
- **Test:** `TestOuterSignalOnNearlyEmptySitesAbsorbsNoValueOfAnAward`.
- **Cost:** The other sites run empty sooner, and the award's scope takes over as their power falls. Beside an outer sale or call the order is unchanged.
