# `cluster init` accepted a retention with which no node starts

Found by a model tester (ops2-5), with `--reading-retention 30s`. The configuration had a weaker check than the store.
Both now use the store's. `TestInvalidSpecWritesNothing` shows it. No cost.
