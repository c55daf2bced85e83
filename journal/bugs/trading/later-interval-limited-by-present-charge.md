# A later interval is limited by the present charge (open)

ID: core17-3

**Found.** A model tester scheduled 7 s of charging and then 7 s of discharging at batteries at their floors, and stopped the
voters 1 s before the start. The discharge got 0 of 300 kW. Full batteries omit a charge after a discharge in the same way.

**Cause.** `describeSiteAt` gives every interval the range that the site reports now. Statuses from the first interval correct
the second, so this needs a loss of contact before them, and a first interval that is shorter than the rest of the lease.

**Failed attempt.** `describeSiteAt` extended a later interval's range by the energy that the timetable charges before it,
unless the status showed another limit than the floor. That passes the test below. But at its floor a site's range hides
every other limit. A site that may not export then took power from one that could deliver it, and a case that now gets
600 kW in a cut got 327 kW. Using the extension only after all other ranges would need a further tier in `dispatch`, and
was not tried.

**Test.** `TestKnownIssueCutOffSiteAtItsFloorOmitsTheDischargeAfterACharge`.
