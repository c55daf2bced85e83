# Two of 5,000 seeds of `TestSingleFaultTracking` failed

ID: n-z-41

Listed by a review (n-z 41). Each cause has its own test. A test of the two seeds was deleted once it passed without the
first fix, and a mutant now shows that the scripted test detects it.

## 2734: a site without its envelope stayed responsive

- **Showed as** 3% too much power for 4.2 s after slow links, with no correction.
- **Cause.** An envelope was delayed, but a later Receipt arrived. The node took that contact for an answer, so the
  leader counted the site at setpoints that it did not have, until the next renewal.
- **Fix.** Such a report is overdue. The leader counts the site at its statement and sends that as a new envelope.
- **Test.** `TestLaterContactWithoutTheEnvelopeMakesASiteUnresponsive`. Not run on real processes: it takes a stalled
  stream beside working datagrams, and a round trip that shrinks within the envelope's timeout.
- **Cost.** A site that returns without its newest envelope is unresponsive for one more status.

## 2512: the check applied the fleet's tolerance to a region

- **Cause.** The only region's order made the fleet's order infeasible. The region was 407 W off, within its own
  tolerance, but the fleet's check allowed only its smaller one.
- **Fix.** If the fleet cannot reach its target, the best possible power includes the actual errors of the regions that
  meet their own. Any other error still counts, and so does that one if another site could make up for it.
- **Test.** `TestFleetThatCannotReachItsOrderHasTheToleranceOfItsRegions`, with three cases that must stay violations.

A second model reviewed both. Seed 2734 fails again without its fix, so it does not pass by drift. The change for 2512 is sound:
it allows only errors that occurred, and that the regions' own checks accept.
