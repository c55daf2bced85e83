# A stop of a group without sites was enforced

Found by an independent tester (a model). `stop --wait` exited with 0 for a feeder's former path, and the batteries ran
on.

An empty list of running sites was the only condition. Such a stop is now `pending`, says that it stops nothing, and
fails `--wait`. Shown by `TestStopOfAScopeWithoutSitesIsNotEnforced` and
`TestMoveOutOfAStopNeedsTheFlagAndLeavesAStopOfNothing`.

Cost: none.
