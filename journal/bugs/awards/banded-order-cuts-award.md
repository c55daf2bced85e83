# An award answered for the power that the bands withheld from an order

Found by tracing the `awards` seed 2050. The plan found room for an order, but the award's signal had moved the sites to their bands, and the scope lacked the order's
power for 19 s. Only a signal's banded power was stated as a curtailment.

An order's is now stated too, once a new reservation has had 1.5 s to free other energy. The seed shows it. Cost: none.
