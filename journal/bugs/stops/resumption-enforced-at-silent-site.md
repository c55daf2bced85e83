# A return to service or a resumption was enforced at a silent site

Found by an independent tester (a model). The controller still had its stop, and supplied nothing in a blackout. The
removal of a limit was the same.

Their progress ignored silent sites. It is now `saved` until each freed site has the change. Shown by
`TestEndOfARestrictionIsEnforcedOnlyOnceItsSitesHaveIt`.

Cost: one dead site keeps such a change of its scope `saved`.
