# Two old seeds with calls (n-z 35)

ID: n-z-35

A model's review listed two failures of [overlapping calls](../../several-calls.md) whose seeds had drifted.

- **Trades stayed suspended after a partly delivered call.** This was not reproduced. In `TestOrderResumesAfterAPartlyDeliveredCall`
  a region is cut off with its release, and the order resumes once the sites have charge to spare, also beside another call.
- **A call catches up for the stated charging of sites that have stopped (open).** A frozen controller and a cut link send the
  same messages, so no rule is right for both. Without the catch-up, the call is short after a cut
  (`TestCallMakesUpForSilentSitesThatKeepCharging`), and the utility's energy comes first. The catch-up ends when the sites'
  registers refute it. `TestKnownIssueCallCatchesUpForTheStatedChargingOfStoppedSites` is expected to fail.
  There, a call of 50 kWh delivers 70 kWh.
