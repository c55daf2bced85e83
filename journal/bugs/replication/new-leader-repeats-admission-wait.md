# A new leader repeated a schedule's wait for a cut-off site

- **Found by** an independent tester (a model).
- **How it showed.** One site was cut off, a schedule was submitted 0.8 s before its start, and the leader froze. The schedule started 1.46 s late.
- **Cause.** Admission waits 1.15 s for every reachable site that has not answered its probe, and the successor started that wait again.
- **Fix.** The wait only keeps a slow site from causing a refusal. So a schedule that starts during it gets one verdict after 0.35 s, without the
  sites that have yet to answer. An acceptance stands. After a refusal, the wait goes on. The same scenario then settled in 0.28 s.
- **Not chosen.** Passing the time already waited to the successor needs a header, and the successor must probe again anyway.
- **Cost.** Such a schedule is checked twice if it is refused. Above 66,000 sites, which are not probed, the wait of up to 2.6 s is still repeated.
- **Tests.** `TestImminentScheduleDoesNotWaitForSitesThatItDoesNotNeed` and `TestImminentScheduleWaitsForASiteThatItNeeds`.
