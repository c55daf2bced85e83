# Open bugs

Of the 106 expected-to-fail tests of a6bdb883, 105 are now regular tests: of a fix, of a range or a label, of a documented limit, or of a
corrected check. The files in [bugs/](bugs) keep their earlier titles and states.

## With a test

Each name follows `TestKnownIssue`.

| Test | What was tried |
| --- | --- |
| `OfflineCallCountsAnOutageBeforeItsFirstCheckpoint` | [Traced](power-limits.md#open). It needs registers from before the call's start. |
| `OperatorRefusesTheKeyOfARemovedNode` | [Nothing yet](bugs/credentials/node-keys.md). It needs a removal list that the root signs. |

## Without a test

| Bug | Where it is described |
| --- | --- |
| The kinds of seeds that still miss a target | [failing-seeds](failing-seeds.md), [envelopes-and-power-ranges](envelopes-and-power-ranges.md) |
| A center whose cores are starved renews leases late, if the reports and orders alone exceed them | [leader-overload](leader-overload.md) |
| Late renewals and missed targets at 250,000 real sites | [real-sites-250000](real-sites-250000.md) |
| Five of 60 seeds with awards fail; the report of a small award beside large trades was 0.014 below its true precision | [capacity-awards](capacity-awards.md), [the manual](../docs/awards.md) |
| A restricted token's order can make other sites offset inner trades beyond its maximum power | [the manual](../docs/groups.md) |
| 750,000 synthetic sites do not start on 32 shared cores | [million-sites](million-sites.md) |
| A row by trade is wider than the evidence requires | [settlement-ranges](settlement-ranges.md) |
| The other seeds that `claimcheck` fails: 26 of the 500 from seed 20,000 on | [one-plan](one-plan.md), [plan-answers](plan-answers.md) |
| A call catches up on energy that the offline part of a site, retired since, has delivered in an outage; two seeds of `limits` fail the check of stops | [power-limits](power-limits.md#open) |
| Four seeds with groups miss a target or a sale | [groups](groups.md#open) |

## Tests that depend on their seeds

These directed simulations pass for their own seeds, and [any change of the leader's wake-ups draws anew](leader-lock.md#wrong-guesses).

| Test | Failures on other seeds | State |
| --- | --- | --- |
| `TestRangeCoversAStepWithinARoundTripOfACut` | 0 of 720, and for `isolation` 55 of 600 before | [Fixed](envelopes-and-power-ranges.md#the-end-of-an-extended-lease) |
| `TestCallStartsAtEverySiteThatReleasesAShare` | 1 of 60, and 24 of 30 before | [Two causes are fixed](bugs/checkers/flaky-standby-call.md#other-seeds). In seed 28, a site has 40 of its 910 kW after 1 s. |
| `TestRechargeIsCompensatedWithoutARoundTrip` | 10 of 120 | [Traced](site-clock-drift.md) to clocks that drift by almost 1%. With 200 ppm, 3 of 239 fail, by 9 ms. |
| `TestCutWithinARoundTripOfAStepCausesAnErrorForAtMostALease/election` | 25 of 60 | The test lists the seeds that may meet the [limit](../docs/limits.md#power-without-contact), and holds the others to 2 s. All 60 stay within a lease and 2 s. |
| `TestCutSoonAfterAnElectionCausesNoLastingError` | 1 of 60 | Not traced. The fleet is off target for 2.01 s, where the test allows 2 s. |

## Seen once, and not reproduced

- A call of 35 s ran 6.9 s on through a leader kill, where 6.35 s are documented. Later runs took at most 5.55 s.
- After a restore, a moved site's group did not show its order's power for a minute, in 1 of 17 runs of `TestSilentSiteMovesAfterItsLeaseAndGroupsSurviveARestore`.
- Renewals came 11 s apart at 16,000 sites.
- A sale lacked 2.8% with a late alarm after its shares had moved.
- `long-cut.yaml` failed its checks of tracking and staleness.
