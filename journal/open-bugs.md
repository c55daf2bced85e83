# Open bugs

[Known issues](../docs/known-issues.md) lists the open bugs for users. This file says where each was traced.

All 106 expected-to-fail tests of a6bdb883 are now regular tests: of a fix, of a range or a label, of a documented limit, or of a
corrected check. The files in [bugs/](bugs) keep their earlier titles and states.

## Without an expected-to-fail test

| Bug | Where it is described |
| --- | --- |
| The kinds of seeds that still miss a target | [failing-seeds](failing-seeds.md), [envelopes-and-power-ranges](envelopes-and-power-ranges.md) |
| A center whose cores are starved renews leases late, if the reports and orders alone exceed them | [leader-overload](leader-overload.md) |
| Late renewals and missed targets at 250,000 real sites, also under a fleet limit and when a zone is lost | [slow-hosts-runs](slow-hosts-runs.md), [zone-loss](zone-loss.md) |
| Seeds with awards that fail | [award-ranks](award-ranks.md#seeds), [capacity-awards](capacity-awards.md) |
| `awards` 8057 fails on a precision, and 3109 is traced in part. | [A corrected check](bugs/checkers/order-that-cannot-offset-its-groups.md), [award-ranks](award-ranks.md#seeds) |
| `mixed` seeds that fail without a fault. With inexact batteries, 33 and 78 fail too, and are not traced. | [mixed-profile](mixed-profile.md#results) |
| `market` 70199 and `groups` 600216 and 600373 have no settled cause. `groups` 20026, 20184 and 20289 and `limits` 20140 still fail. | [failing-seeds](failing-seeds.md#traces-at-8c6a65f9) |
| `minute` 501, 551, 696, 928, 1493, 700345, 700645 and 701030 fail, and 356 and 855 with `-large-fleet-rules`. So do three scripted tests with those rules. They are not traced. | [renewal-slack](renewal-slack.md) for the tests |
| The simulation's first boot is not in doubt, unlike a real one, so `limits` 700173 fails G2 with `-large-fleet-rules`. | [failing-seeds](failing-seeds.md#with-the-rules-of-a-large-fleet) |
| `awards` 8050 fails since opposite schedules lose what a later stop takes, which its check does not expect. 8053 fails the check of credits, and 8 and 15 that of settlement. Those three are not traced. | Nowhere else |
| A lost clock step that goes unnoticed, and a cursor that repeats a lost site's readings | [settlement-after-a-recovery](settlement-after-a-recovery.md) |
| The center does not keep up with a million synthetic sites | [million-on-several-machines](million-on-several-machines.md), [million-sites](million-sites.md) |
| A row by trade is wider than the evidence requires | [settlement-ranges](settlement-ranges.md) |
| The other seeds that `claimcheck` fails: 15 of the 500 from seed 50,000 on | [rising-floors](rising-floors.md) |

## Tests that depend on their seeds

These directed simulations pass for their own seeds, and [any change of the leader's wake-ups draws anew](leader-lock.md#wrong-guesses).

| Test | Failures on other seeds | State |
| --- | --- | --- |
| `TestCallStartsAtEverySiteThatReleasesAShare` | 1 of 60, and 24 of 30 before | [Two causes are fixed](bugs/checkers/flaky-standby-call.md#other-seeds). In seed 28, a site has 40 of its 910 kW after 1 s. |
| `TestRechargeIsCompensatedWithoutARoundTrip` | 10 of 120 | [Traced](site-clock-drift.md) to clocks that drift by almost 1%. With 200 ppm, 3 of 239 fail, by 9 ms. |
| `TestCutWithinARoundTripOfAStepCausesAnErrorForAtMostALease` | 1 of 120 | [Traced](bugs/dispatch/lost-last-receipt.md) to a lost last Receipt. |
| `TestCutSoonAfterAnElectionCausesNoLastingError` | 1 of 120 | The same. |

## Seen once, and not reproduced

- A call of 35 s ran 6.9 s on through a leader kill, where 6.35 s are documented. Later runs took at most 5.55 s.
- Seed 1046 of [`groups`](groups.md#open) and seed 90 of [`limits`](power-limits.md#open) missed a target. Unrelated changes made both pass.
- An earlier draw of `awards` seed 1 was 4 MW under its target for 12 s, beside a silent site and link delays of up to 20 s. The cause is unconfirmed.
- Renewals came 11 s apart at 16,000 sites.
- A sale lacked 2.8% with a late alarm after its shares had moved.
- `long-cut.yaml` failed its checks of tracking and staleness.
