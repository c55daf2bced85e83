# The checker accepted a call that ran on too long, or was short

Found by a model tester. A call ran 6.2 s on beside a regional schedule, one ran 6.9 s on through a leader kill, and one got
half of its energy beside frozen controllers. `zephra verify` passed all three.

The end of a fleet's target was not judged while a region had one, and the 3 s for any target came on top of a call's limit.
`checkCallEnds` now judges each call's end, in histories and in seeds. The excuse for frozen controllers is removed.
`TestCallBesideARegionalSaleEndsInTime` and `TestStandbyCallAfterControllersStop` show it. The tester's first scenario did not
overrun in five further runs of 3c86fe0, so only the scripted test shows that case.

Not judged: a call beside site plans, beside an announced charge, or beside a call that ends later.
