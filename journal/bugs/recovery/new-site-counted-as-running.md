# Every site that joined a recovered cluster counted as running

Found by an independent tester (a model). Adding a site that was not even enrolled took a limited scope to 0 W.

Any such site could have been a member of the lost cluster, with no end. One that is added after `commitment set`, the
last step of a recovery, now counts as new unless a lost site is unreleased. Shown by
`TestSiteThatIsAddedAfterAFinishedRecoveryHasNoPower`.

Cost: a lost site that is added only after that step counts at no power until it connects, as it did before its
addition.
