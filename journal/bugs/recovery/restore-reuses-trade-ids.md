# After a restore, a new order shared the settlement row of a lost one

Found by a model tester (settle-18). The backup's telemetry was newer than its control state, and held the lost order.

The recovery reserved only site indexes. It now also reserves the order, schedule and call IDs and the region indexes of
the stored lines. `TestIDsOfLostTradesAreNotReused` and `TestReservedIdentifiersAreNotAssigned` show it, and the tester's
script passes. Cost: the snapshot field `LastLostCallID`.
