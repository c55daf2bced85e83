# A recharge in another region curtailed an order beside an award

Found at aedc7887 by an independent tester (a model). One flag for the whole fleet curtailed the orders in every award's scope.

Only the scopes with a recharging site yield now. `TestOrderBesideAnAwardIsNotCurtailedForARechargeElsewhere` shows it. Cost: none.
