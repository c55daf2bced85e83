# A backup right after the cluster's start was refused

Found by a tester's script, whose setup failed in 2 of 4 runs. Every voter answered that it had not caught up, although the
status could be read. That probably follows from readiness covering both logs (members-11). The command tried each endpoint once.

It now repeats such a refusal until its timeout. `TestBackupWaitsUntilAVoterHasCaughtUp` shows it. Cost: without a quorum, the
error comes after that timeout.
