# A call's power went to the first sites to answer

- **Found by** CI: `TestFleetTracksOrders/standby-call` metered 39.951 of 40 kWh. Under load it also counted 1 to 2 Wh as
  traded, in 6 of 6 runs, and in 2 of 4 at 3c86fe0.
- **Wrong guess.** The call's catch-up power. The histories show none.

The batteries' records showed four causes.

1. **The first division.** Sites without free charge offer no power until they acknowledge the release. Dispatch gave the
   whole call to the first 11 to 21 of 40, and then needed 10 s of large slices to spread it. Those sites ran empty after
   4 to 6 s, the fleet dipped to 6.6 of 9.6 MW, and slices that arrived out of order overshot. Dispatch now counts a
   release that is in flight. `TestCallStartsAtEverySiteThatReleasesAShare`.
   A first attempt predicted it from the saved floors, whose margin left some sites 6% below their part.
2. **A lowered discharge stopped early.** Its first command ends with the previous one, in case the write is late. The
   site stepped again only at that end, and then left up to a deadband (20 Wh) unused. It now extends the command in
   time. `TestLoweredDischargeContinuesToTheRestLevel`.
3. **A new leader divided the call like an order** until its first allocation round, and told a site at its floor to
   charge. `TestNewLeaderKeepsTheDivisionOfACall`.
4. **The checker gave the call's last energy to a suspended order.** It ended the call at its send time plus its
   duration, and credited all later power to any order that was still active. In one run the batteries gave 40.036 kWh,
   never above the call's power, and it reported 39.876. The call now keeps its documented extra second for as long as
   the fleet has neither stopped nor exceeded its power. `TestCallRunsOnBesideASuspendedOrder`.
   A second reader showed that an order which resumes could then hide a short call. So the discharge must also miss the
   trades' target, and end with the call. A partly served order that stops within that time still looks the same.

The scenario and its assertions are unchanged.

**Cost.** One more device write and status when a discharge is lowered within 4 s of the floor.

## Other seeds

The test of the first cause failed for 24 of 30 other seeds. The fleet was on target in the three that were traced.

- **The test was wrong.** It expected each site to spend its whole release within the call, but 5% of the release is lost in the battery.
  It now subtracts that loss, and has the same tolerance. That alone left 33 of 60 failures.
- **The next allocation round forgot the release**, 0.2 s later. A site that had yet to acknowledge it lost its whole part, 22 of 31 MW in
  one seed. It now counts until the acknowledgement. `TestCallStartsAtSitesWhoseReleaseOutlastsAnAllocationRound`.

One of 60 seeds [still fails](../../open-bugs.md#tests-that-depend-on-their-seeds).
