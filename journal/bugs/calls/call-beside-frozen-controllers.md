# Controllers that froze before a call counted as delivering it (n-z 2, a-m 3)

ID: n-z-2

**Found.** A model's check of the promises paused a third of the sites under an order, and then placed a call of 10 s.
It got 21.6 of 41.7 kWh, although the other sites had ample charge.

**Cause.** The leader counts a silent site at its statement until its lease ends.

**No design is right in both cases.** A frozen controller and a cut link give the center the same messages, so it sends
the same setpoints. The fleet's power then differs by the silent sites' part, and at most one case is on target.

**Fix.** The utility's energy comes first. If a call would depend on the discharge of sites that have been silent since
before it began, dispatch counts those sites at zero.

**Test.** `TestCallDoesNotCountOnControllersThatFrozeBeforeIt`. The scenario passes `zephra verify`, which no longer
excuses the shortfall. `TestRegionWithASuspendedOrderDoesNotCharge` now cuts its sites after the call's start, so that
the others still have an excess to offset, and it still fails without its rule.

**Cost.** If those sites are only cut off, the fleet exceeds its target by their power until their leases end. With a
cut in place of the pause, the same scenario ran at 24.3 MW against 16 MW for 10.7 s, and `zephra verify` reports that:
`TestKnownIssueCallGetsTooMuchBesideSitesThatWereCutOffBeforeIt`. Controllers that freeze during a call still count.
