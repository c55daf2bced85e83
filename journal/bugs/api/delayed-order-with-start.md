# A delayed order with a start replaced a newer order of its source

Found by a model tester (api-9). The sequence was checked only for an order without a start.

From cluster version 4, an order is superseded if a newer one of its source started at or after its start, as without the
delay. `TestDelayedOrderWithAStartHasItsUndelayedEffectFromVersion4` shows it. No cost.
