# A sale is ramped down although it fits beside expired shares (n-z 14, open)

**Found.** A model's check of the promises saw a running sale lose 3.5% after another region expired, while the status
showed free energy. The alarms named it.

**Cause.** A discharging site keeps a minute of its power above a raised share, even if its discharge ends sooner. The
commitment then counts as uncovered, and overrides the sale.

**Tried.** With 2 s in place of that minute, the test passes. But the minute is the ramp that keeps a site from stopping
at once under a longer trade, so it must depend on when the claims end. That was not built.

**Test.** `TestKnownIssueSaleIsRampedDownAlthoughItFitsBesideExpiredShares`.
