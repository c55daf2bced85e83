# A stall under frequent orders took the fleet to zero (n-z 1, a-m 4)

ID: n-z-1

**Found.** A model's check of the promises paused the voters under three orders a second. The fleet stood at 0 MW
against a saved order until they returned.

**Cause.** In a burst of large steps, every envelope lapsed to zero unless the site's node kept repeating it
([step-lapses.md](../../step-lapses.md)). That bounded the error of a cut, and lost the order in every stall.

**Fix.** The steps of a burst are final. A new leader also ends the lapses to zero that an earlier release has saved.
Nodes and sites still serve such a lapse, because the log can hold one.

**No rule wins both.** A site that gets an envelope and then hears nothing is either cut off or faces a stalled center.
If it keeps the step, the leader of the first case cannot know that, because the cut may have lost the envelope or its
acknowledgement. If it drops the step, the second case loses a saved order. Further messages only move the doubt to the
last of them, so a slower step does not help.

**Test.** `TestStallUnderFrequentOrdersKeepsTheLastOne` fails with its mutant, and
`TestNewLeaderEndsTheLapsesToZeroOfAnEarlierRelease`. In the scenario that first showed the bug, the batteries' records
now show 15.28 MW throughout a pause of 15 s.

**Cost.** A cut within a round trip of a frequent step now leaves the fleet off its order until the lease ends, as it
already did after an isolated step. `TestFaultSweep` with 100 instants, at two random orders a second: 5% of stalls and
9% of cuts cost over 3 s. The journal's earlier figures are 83% and 2%. Three tests that cut inside that round trip keep
their seeds, delays and limits in `TestKnownIssueCutWithinARoundTripOfAStepCausesALastingError`, and run as ordinary
tests with a later cut. The election case no longer has a second order in transit at the cut. A review found that 9 of
their 22 original cases now fail. Of 30 seeds, a cut fails 3 at 100 ms after the order and 1 at 140 ms, and after an
election 1 at 160 ms and none at 200 ms. So the first three delays of `TestCutBetweenFrequentOrdersCausesNoLastingError`
pass only for most seeds.

**Open.** A stall within a round trip of an isolated step returns the fleet to the previous order:
`TestKnownIssueStallWithinARoundTripOfAnIsolatedStepLosesIt`. Making those steps final too was measured earlier, and
fails three rows of `TestDeliveryDuringFaults`.
