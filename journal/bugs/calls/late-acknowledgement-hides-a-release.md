# A call's release turned a deficit on paper into a real one

**Found** by `minute` seed 7439 at 5f075854: "P2: the sites hold 195970.750 Wh ..., expected 202161 Wh". It is a regression of
[the fix for partial releases](call-ends-a-deficit.md), 692030a5.

**Cause.** A site restarted on an old or empty disk, and acknowledged less than it held. That entry came between the planning of
a call's first release and its entry. The lowering gave up the site's whole share, but the commitment fell only by the confirmed part.

**Fix.** The leader sets `SpendsOnlyRelease` only if it plans the release in a deficit. Otherwise the call spends its whole
energy, as it did before. Entries are applied as before.

**Failed attempt.** Withdrawing no grant from a site without an envelope changed nothing, because the planner saw a confirmed share.

**Test.** `TestFirstReleaseSpendsItsWholeEnergyIfADeficitFollowsItsPlanning`. It was not run on real processes.

**Cost.** If a real deficit arises during that one task, a partial release can end it on paper, as before 692030a5. By reading, the
same race can still hide a part of a release that is planned in a deficit. No test shows that.
