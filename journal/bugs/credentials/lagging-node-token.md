# A node that missed a revocation shows its status to that token (open)

ID: n-z-32

Found by a review (n-z 32). It concerns `/v1/cluster` and the metrics.

**No fix is possible** while these paths work without a quorum. A node that was down during a revocation, and starts alone, has
the same disk as if there had been none. It can only accept both tokens or refuse both.

**Tried.** Requiring a quorum for the token refused every operator and the metrics scraper during an outage.
`TestMetricsAndProbesAnswerWithoutQuorum` and `TestQuorumLoss` failed, so it was undone.

**Test.** `TestKnownIssueNodeWithoutQuorumRefusesATokenWhoseRevocationItMissed` is expected to fail.

The same review names the OpenADR secret in backups of earlier releases, which no later program can change.
