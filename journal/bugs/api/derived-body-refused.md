# A repetition whose body was derived again was refused as another change

Found by model testers (api-2, trading-14, api-3, tools-15) and by a review (a-m 15). A saved change was reported as
refused if it had a relative time, a region's sites, a month record or the node's configured tokens.

The digest covered values that the caller had not given. From cluster version 4 such a change has a fingerprint of its
inputs, from the handler or from the header `Idempotency-Fingerprint`, and an equal fingerprint is a repetition. Returning
whatever result the key has was rejected, because another command under that key would be reported as saved.

`TestRepetitionWithADerivedBodyReturnsTheFirstResult`, `TestOverlappingAttemptsToCloseAMonthHaveOneResult` and
`TestRepeatedRevocationIgnoresTheConfiguredTokens` show it. Cost: one header, and a field in changes and results.
