# After an outage the fleet imported under a discharge order (K65)

`TestFleetTracksOrders/long-outage` failed in CI with an import of 0.161 MW. That run's history was not kept. In 16 runs on three cores the fleet never imported, but in one of
them a site charged at 118 kW for 28 s, from the other batteries.

**Cause.** The first sites to return take the whole order. The next renewals revive the others' old setpoints, so the fleet is above its target. The correction took
the excess from the largest headroom, which reaches to a site's full charging power. If that envelope arrives before the others, the fleet imports. This
is the likely cause of the failure in CI, which was not reproduced.

**Fix.** `selectRestFirst` brings the sites that run against the correction to rest before it reverses any. In 20 further runs no site charged.
Clearing the saved setpoint at such a renewal was not tried: that setpoint is the quickest way back to the order. Sites with a ramp limit keep their own small steps.

**Test.** `TestCorrectionReversesNoSiteWhileAnotherCanBeLowered`. The real-time test is unchanged, except that it prints its failed assertion first.

**A starved machine.** Those 20 runs shared three cores with other work, at a load average of 140. Five of them recovered in 3.7 to 5.0 s, against the test's 3 s, and two were also
excused as `commitment`. The one that was traced needed 2.3 s for an election, and raised `center_behind`. CI now runs nothing beside the real-time tests.

At `d1efe55c` the test passed 40 of 40 runs, ten at a time on 32 cores, and so did `TestSilentSiteMovesAfterItsLeaseAndGroupsSurviveARestore`.
