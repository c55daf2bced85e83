# An ended recharge is counted beyond the lease (partly fixed)

- **Found by** CI: `TestFleetTracksOrders/three-failures` was 40 kW off its orders for 24.5 s after the leases had ended.
  Under load, 1 of 6 further runs failed alike, and none of 6 at 3c86fe0.
- **Cause.** A raised reserve fitted into a site's charge, but not beside its share. The site recharged at full power, and
  stated that it would go on without contact. Up to 4 s later the leader lowered its share, which ended the recharge. In
  the failed run that envelope arrived 15 ms before the cut, so its acknowledgement was lost, and the leader counted the
  statement until the site returned.
- **Wrong guess.** The faster trigger of the cut. The lowering followed the periodic contact check, not the rebalance.
- **Fix.** That recharge was never needed. The leader now moves the share first, with a probe for the contact check, and
  then saves the raise (`round/share_moves.go`). The site's power after its lease is zero whichever message a cut loses.
  The scenario and the checker are unchanged.
- **Failed attempt.** The first version moved what the present charge could not hold. That amount grows while the site
  discharges, so the replacement never caught up. The amount is now fixed when the request arrives.
- **Regression (fixes13a-5).** Other sites charged for the share of a raise that was then refused. A waiting raise now moves
  its share only onto charge that is present: `TestRefusedRaiseMakesNoSiteCharge`.
- **Regression (fixes14a-4).** The share could move onto charge that the same request needed at another site. That charge is
  now withheld: `TestWaitingRaiseMovesNoShareOntoChargeThatItNeeds`. The tester's script failed 3 of 7 runs, and now 0 of 6.
- **Designs that were not built.**
  - A confirmation before the site drops a recharge only moves the doubt to that message.
  - An earlier lowering alone only moves the doubt away from this scenario's cut.
  - A site that always finishes a stated recharge has no doubt, but imports at full power for a floor that no longer exists.
- **Cost.** Such a raise is saved about 0.7 s later, or 1.5 s if the share cannot move, and takes one probe. In the small
  scenario the median of reserve changes rose from 66 to 157 ms, and the maximum from 1.0 to 2.2 s.
- **Tests.** `TestRaiseThatDisplacesAShareStartsNoRecharge`,
  `TestOrderIsMetAfterTheLeaseIfACutHidesTheMoveOfADisplacedShare` and `round/share_moves_test.go`. Two recovery tests need
  a share that has yet to move, so they now commit their raise directly.
- **Still open.** A recharge that did start, and that a lowering ends within a round trip of a cut. The leader cannot tell a
  lost envelope from a lost acknowledgement, and the site's power differs between them.
  `TestKnownIssueEndedRechargeIsCountedBeyondTheLease` is expected to fail.
