# Two old disks among five voters lost a saved change

ID: n-z-6

- **Found by** a review of [the recovery's design](../../replica-restart.md), and reproduced by a model tester.
- **Symptom.** Three of five voters saved a site. Two returned with old disks while the third was down, and the site was gone.
- **Cause.** After 1 s, a recovering voter trusted peers that were recovering themselves.
- **Fix.** Such a peer counts only once every peer has responded.
- **Rejected.** Distrusting only a disk that contradicts its witness passes the reproduction, but a restored machine has no witness.
- **Tests.** `TestTwoOldDisksWaitForLastCopy`. `TestRandomFaults` now rolls back two of five disks at once. The reproduction passes.
- **Cost.** If one of five voters is down and two other hosts reboot together, as in a power loss, the cluster waits for
  the fifth. The four see exactly what they see in this bug, so only waiting is safe. The fifth may start with an empty
  disk. `TestPowerLossThatDestroysOneOfFiveDisks` replaces the test that required service without it.
