# Two of three voters wait for the third after a reboot

ID: a-m-36

- **Found by** a review, and reproduced by a model tester.
- **Symptom.** One voter is down and the host of another reboots. Nothing is served, and nothing said why.
- **No fix is possible** that keeps saved data safe from an old disk. Let A be down, B rebooted and C running. Either B's
  disk is current, or it is an old copy and A and B have saved a change that C lacks. B and C hold the same bytes in both
  cases, so serving in the first loses the change in the second. `TestOldDiskDoesNotElectLaggingVoter` is the second case.
- **Change.** `waiting_reason` in the cluster status, and `/readyz`, name the missing voter and the way out. The
  reproduction, which accepts a stated reason, passes.
- **Test.** `TestKnownIssueMajorityWithIntactDisksServes` is expected to fail. It also holds the two such cases of five voters.
