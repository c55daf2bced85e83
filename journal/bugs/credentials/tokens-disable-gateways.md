# Client tokens disabled every gateway

Found by an independent tester (a model). After 900 rotations of a token for 1,000 sites, no gateway became ready again.

The feed sent all tokens with their sites in one message, which exceeded 32 MiB. Only the leader checks a token's sites,
so the feed now omits them, at every cluster version. Of the invalid tokens it sends the recent ones, and those that a
`node.yaml` could hold. It encodes them once for each change. From version 7 the state drops the sites of invalid tokens.

`TestFeedDoesNotGrowWithTheSitesOfTokens` and `TestTokenChangePrunesTheSitesOfInvalidTokens` show it. Cost: the list of
tokens no longer shows the sites of a revoked one. The name and hash of every token stay, because neither may be reused.
