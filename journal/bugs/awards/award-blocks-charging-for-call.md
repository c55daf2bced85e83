# An idle award kept the sites from charging for a call

Found by an independent tester (a model). An award of 20 kW held a fleet of 300 kW at its base of 0 W, and an announced call got 874 of 2,778 Wh.
The saved base was a firm target, and only schedules were withheld for a call. The held power down had the same effect.

Awards are now withheld like schedules, after them and as late as possible. [The rank of awards](../../award-ranks.md) has the reasoning.
`TestSitesChargeForACallAgainstAnAward` shows it.

Cost: the withheld time is not paid. A reservation beside an award and an announced call takes one more solution.
