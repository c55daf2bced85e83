# Charging under a forecast peak can raise the demand charge (open)

- **Found by** [backtests](../unseen-buildings.md#what-remains): 18 months of 64 site-years.
- **Cause.** The plan charges up to the peak that it expects later in the month. If the building closes, that sets the peak.
- **Not attempted.** Charging only below the peak so far would leave the battery empty for each month's first real peak.
- **Test.** `TestKnownIssueChargeForAPeakThatDoesNotComeRaisesTheDemandCharge` is expected to fail: 250 against 50 kW.
