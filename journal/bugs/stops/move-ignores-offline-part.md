# A move ignored an offline part, or waited for it without end

Found by an independent tester (a model). After a withdrawal or an amendment, a silent site moved at once, and its part
counted in the new group. A site in contact stayed for as long as its sale.

The move read the open schedules and not the part, and nothing took a part from a moving site. A move now waits for any
part, and a site in contact gives its part up. Shown by `TestMoveWaitsForTheOfflinePartOfAWithdrawnSchedule` and
`TestSiteInContactGivesUpItsOfflinePartForAMove`.

Cost: a part of a trade of the whole fleet delays a move too. A moving site delivers no offline part for some seconds.
