# `create-tokens` saved the file of an earlier command again

Found by a model tester (tools-4). A new key with an old `--output` made a revoked site's used token valid again.

Any existing file counted as that of a repetition. A secret now ends with 8 digits of a hash of itself and the idempotency
key, and the file must hold the named sites. `TestTokenFileIsReusedOnlyByARepetition` shows it.

Cost: secrets are 8 characters longer, and a command that the previous release began needs a new file.
