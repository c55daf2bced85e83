# A deficit takes capacity that a raise claims soon after, and the raise is late (open)

ID: final21-5

- **Found by:** a model tester, on real processes.
- **Symptom:** The battery with the commitment failed 15.5 minutes before a raise was due. Full sites took its share, and their reserves
  stayed below 14.7 of 18 kWh. They waited for an empty site to charge that share.
- **Cause:** `yieldClaimedCapacity` leaves a raise only what it claims now. The claim then grows at half the site's power, but the share
  leaves only as fast as another site charges. 9a195b37 meets the raise, and keeps the deficit instead.
- **Attempt:** None.
- **Test:** `TestKnownIssueDeficitTakesUnclaimedCapacityAndMakesARaiseLate`.
