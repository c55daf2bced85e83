# Planning copied all prices for each tariff

Found by an independent tester (a model). With 50 tariffs, and 800 days of prices for a region and 20 of its groups,
voters grew to 4.7 GB.

Each pair of a tariff and a group got its own merged copy of all days. A pass now merges once for each scope, and copies
only the days in which a group's prices have gaps. `TestMergedPricesShareCompleteDays` shows it.
The copy for a checkpoint and the read replica now share the prices too
(`TestCopiesOfTheStateSharePricesAndKeepTheirValues`). No cost.
