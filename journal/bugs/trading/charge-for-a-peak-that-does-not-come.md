# Charging under a forecast peak can raise the demand charge (open)

ID: n-z-27

- **Found by** [backtests](../../unseen-buildings.md#what-remains): 18 months of 64 site-years.
- **Cause.** The plan charges up to the peak that it expects later in the month. If the building closes, that sets the peak.
- **Failed attempt.** Each planned charge was limited to the month's peak so far, less the forecast load. The test's peak
  fell only from 250 to 223 kW, for an untraced reason. In 9 public cases the yearly saving changed by -3.5% to +1.1%.
  That was not kept.
- **Test.** `TestKnownIssueChargeForAPeakThatDoesNotComeRaisesTheDemandCharge` is expected to fail: 250 against 50 kW.
