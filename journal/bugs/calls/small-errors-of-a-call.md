# Small errors in the length of a call (open)

ID: n-z-33

- **Found by** [runs of overlapping calls](../../several-calls.md).
- **Unstated self-discharge.** A call for the whole commitment can end 0.1 s short, because no sample reveals so small a
  loss. `TestKnownIssueCallForWholeCommitmentLacksUnstatedSelfDischarge` is expected to fail. Replacing every
  apparent loss made it pass, but a call without any loss then released 22 Wh beyond a commitment of 800 kWh, against D5. The loss
  of 40 Wh is as small as the error of the samples, so that attempt was dropped.
- **Releases at a change of leader.** In 24 simulated calls for the whole commitment, each with a leader crash, all releases
  beyond the commitment came to at most 0.43 s of the call's power. That includes self-discharge, and was not separated.
- **A small step back of the clocks** lengthened a call by up to 1%. Forbidding any slowing was tried earlier, and left a call
  short under a fast monotonic clock. Now calendar time follows only drift during a call. A sudden fall of over 250 ms, or a
  difference from before the call, waits for its end, and the status batch passes it to the next leader.
  `TestSmallStepBackLengthensNoCall` failed without that. On real processes, a call of 13,333 Wh in 120 s with a step of
  4 s delivered 13,543 Wh before, and 13,464 Wh after, one run each. The cost is that calendar time stays up to 4.5 s ahead
  until the call ends. The part of a step above that is still closed, so that drift cannot turn it into a held step.
