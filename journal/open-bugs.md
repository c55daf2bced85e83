# Open bugs

Of the 106 expected-to-fail tests of a6bdb883, 105 are now regular tests: of a fix, of a range or a label, of a documented limit, or of a
corrected check. The files in [bugs/](bugs) keep their earlier titles and states.

## With a test

Each name follows `TestKnownIssue`.

| Test | What was tried |
| --- | --- |
| `CallBesideASilentSiteExceedsItsTarget` | [The call does not depend on a site that may be frozen](failing-seeds.md), and the check requires the opposite. One of the two has to change. |
| `OperatorRefusesTheKeyOfARemovedNode` | [Nothing yet](bugs/credentials/node-keys.md). It needs a removal list that the root signs. |
| `RestoreRefusesASiteKeyThatWasRevokedThroughTheAPI` | [A refusal without an explicit choice](keys-after-a-recovery.md) breaks every script that follows the manual of a6bdb883, so it applies only at a terminal. |

## Without a test

| Bug | Where it is described |
| --- | --- |
| The kinds of seeds that still miss a target | [failing-seeds](failing-seeds.md), [envelopes-and-power-ranges](envelopes-and-power-ranges.md) |
| A row by trade is wider than the evidence requires | [settlement-ranges](settlement-ranges.md) |
| A schedule takes the energy of a later call; the other seeds that `claimcheck` fails | [one-plan](one-plan.md) |

## Seen once, and not reproduced

- A call of 35 s ran 6.9 s on through a leader kill, where 6.35 s are documented. Later runs took at most 5.55 s.
- Renewals came 11 s apart at 16,000 sites.
- A sale lacked 2.8% with a late alarm after its shares had moved.
- `long-cut.yaml` failed its checks of tracking and staleness.
