# An extended award kept the sites from charging for an earlier sale

Found by an independent tester (a model). The sale got 822 of 2,778 Wh. Admission computed a charging base for the added time, but the entry dropped every
base before `StatedUntil`, which also covers time without an interval.

From cluster version 7 only the time that the award already held keeps its base.
`TestAmendedAwardLetsSitesChargeForAnEarlierSale` shows it. Cost: none.
