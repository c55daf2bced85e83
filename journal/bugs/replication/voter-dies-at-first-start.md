# A voter that dies at a new cluster's first start blocks a log (open)

- **Found by** starts on a saturated core, recorded in [node-availability.md](../../node-availability.md).
- **How it showed.** The control log had a leader, but the telemetry log, which opens later, waited for the dead voter.
- **Cause.** A voter has no witness before its first recovery, and that recovery needs an answer from every peer.
- **Why it stays.** Suppose that voters A and B with newly formatted disks may form the log without C. Then A and C may too, and can commit entries before B has
  ever started. If C then dies, and A returns on a copy of its formatted disk, A and B see exactly what they see at a first start, and would lose those entries.
  One old disk of three must be survived, so they have to wait, or an operator has to state that the disks are current.
- **Not built.** A control log that is found empty could prove the telemetry disk current, if telemetry opened only after the first control entry. The last voter to
  recover would often find that entry already, so this would only narrow the window.
- **Test.** `TestKnownIssueNewClusterElectsALeaderAfterAVoterDiesAtItsFirstStart`.
