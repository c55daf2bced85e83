# The advice to trust the disks came before the telemetry log had opened

`TestOperatorEndsTheWaitForAVoterAfterAPowerLoss` failed once on a saturated machine. A node advised `trust-disks --missing 1`, and a moment later refused a statement because it waited for voters 1 and 3.

**Cause,** from the code. The telemetry log opens beside the control log, and awaited nobody until then. Once open, it briefly awaits every peer.

**Fix.** While the control log waits, a telemetry log that has yet to open awaits every peer.

**Test.** `TestUnopenedTelemetryLogAwaitsEveryPeer` failed without the fix. The real-time test is unchanged.
