# A node that missed a revocation shows its status to that token (open)

Found by a review (n-z 32). It concerns `/v1/cluster` and the metrics.

A node without a quorum cannot know of the revocation, and these paths exist to diagnose that case. Refusing every token
there would hide an outage from its operators, so it was left. The expected failure is in
`TestRevokedTokenIsRefusedByEveryNode`. The same entry names the OpenADR secret in backups of earlier releases, which no
later program can change.
