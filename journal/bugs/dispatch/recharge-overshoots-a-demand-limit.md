# A recharge overshoots, and a silent site spends that on its demand limit

ID: seed-1362

- **Found by** `minute` seed 1362. A silent site had stated that it would rest after its recharge, but discharged for 4 s.
- **Cause.** Under a charge order, the site's setpoint equals the power of its recharge. The controller then took the command
  for the setpoint's, which may run past the rest level. But the demand limit forbade that setpoint, so the battery charged
  beyond the limit until the next step, up to 0.2 s later. A fast battery then had enough to start a discharge for the limit.
- **Fix.** A recharge that exceeds a meter limit gets the timeout of a recharge, whatever the setpoint. The same command
  was already written under a setpoint of zero. No status or message changes.
- **Tests.** `TestSetpointContinuesARechargeOnlyWithinTheDemandLimit` (997 Wh too much without the fix) and
  `TestSilentSiteRestsAfterARechargeBesideItsDemandLimit` (4.2 s off the order). It was not run on real processes.
