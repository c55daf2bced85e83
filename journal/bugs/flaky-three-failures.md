# An ended recharge is counted beyond the lease (open)

- **Found by** CI: `TestFleetTracksOrders/three-failures` was 40 kW off its orders for 24.5 s after the leases had ended.
  Under load, 1 of 6 further runs failed alike, and none of 6 at 3c86fe0.
- **Cause.** A site recharges for a raised reserve, and states that it will go on without contact. The leader lowers its
  share, which ends the recharge. In the failed run that envelope arrived 15 ms before the cut, so its acknowledgement was
  lost, and the leader counted the statement until the site returned. In the passing runs of both versions it arrived at
  least 130 ms before the cut, or not at all.
- **Wrong guess.** The faster trigger of the cut. The lowering follows the periodic contact check, not the rebalance.
- **Designs that were considered, but not built.**
  - A confirmation before the site drops the recharge only moves the doubt to that message.
  - An earlier or later lowering only moves it away from this scenario's cut.
  - A site could always finish a stated recharge in fallback. That removes the doubt, but imports at full power for a floor
    that no longer exists.
- **The scenario and the checker are unchanged,** because the fleet really misses its order. So that test can still fail.
- **Test.** `TestKnownIssueEndedRechargeIsCountedBeyondTheLease` is expected to fail.
