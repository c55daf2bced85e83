# A voter that was added after a recovery had the wrong tokens

Found by a model tester (tools-5). It refused the new profile, and after two restores it accepted an old token.

The new tokens were only in `node.yaml`, and only the newest such file's tokens were revoked. The recovered state now
holds the new tokens, and revokes those of every `node.yaml` in the cluster directory.
`TestRecoveredStateHoldsTheNewTokensAndRevokesAllEarlierOnes` shows it, and both scripts pass. No cost.
