# An OpenADR report of interpolated energy was not marked `ESTIMATED`

ID: clients17-lead

- **Found by:** A model tester, as a lead. It repeated on real processes, with a controller stopped across a call's end.
- **Symptom:** The call had an `uncertainty_wh`, but its report had no `DATA_QUALITY`.
- **Cause:** `buildInterval` looked only for readings that had yet to arrive, not for those that a site never took.
- **Fix:** An interval is also `ESTIMATED` if its call has any uncertainty. The report is sent as early as before.
- **Test:** `TestReportOfInterpolatedEnergyIsEstimated` failed without the fix. On real processes, a call without a fault
  still has no mark.
- **Cost:** Fleets whose registers are coarse or slow get the mark more often, as they do in settlement.
