# Two of 5,000 seeds of `TestSingleFaultTracking` fail

Listed by a review (n-z 41). The default seeds are deterministic and pass, so the test is not flaky. Neither seed is fixed.

- **2734.** All links are slow while a signal times out. The leader's samples show 3% too much power for 4.2 s, and it sends no
  correction. Why not is untraced, and a script of that situation passed 100 of 100 seeds.
  `TestKnownIssueErrorAfterSlowLinksIsCorrectedLate` is expected to fail.
- **2512.** By its trace, the check is wrong. The only region's order makes the fleet's order infeasible. The region is 407 W
  off, within its own tolerance, but the excuse for the fleet uses the fleet's smaller one. The check was not loosened.
  `TestKnownIssueCheckAppliesTheFleetToleranceToARegion` is expected to fail.
