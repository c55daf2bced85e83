# After a rolling upgrade, each voter gave other earnings

ID: ops3-2

- **Found:** A model tester upgraded three voters during a blackout, and got 460, 1,393 and 2,593 Wh sold. The fix for
  blackout supply caused it, before any release.
- **Cause:** Each voter recorded islands and gaps from the first entry that its new program applied. The registers of
  evicted runs had the same fault.
- **Wrong guess:** That the series needed no gate, because the earlier release ignores its keys.
- **Fix:** At cluster version 4, the telemetry leader writes one entry of version 3. Every voter starts both at that
  entry, and its checkpoint says so.
- **Tests:** `TestAdjustmentsStartAtTheSameEntryOnEveryVoter`.
- **Cost:** A new version of the telemetry entry. Earnings still count the blackouts and gaps from before the upgrade
  ended as before.
