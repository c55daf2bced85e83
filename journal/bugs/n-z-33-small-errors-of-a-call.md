# Small errors in the length of a call (open)

- **Found by** [runs of overlapping calls](../several-calls.md).
- **Unstated self-discharge.** A call for the whole commitment can end 0.1 s short, because no sample reveals so small a
  loss. `TestKnownIssueCallForWholeCommitmentLacksUnstatedSelfDischarge` is expected to fail.
- **Releases at a change of leader.** In 24 simulated calls for the whole commitment, each with a leader crash, all releases
  beyond the commitment came to at most 0.43 s of the call's power. That includes self-discharge, and was not separated.
- **A small step back of the clocks** lengthens a call by up to 1%. Forbidding that was tried earlier, and left a call short
  under a fast monotonic clock. `TestKnownIssueSmallStepBackLengthensACall` is expected to fail.
