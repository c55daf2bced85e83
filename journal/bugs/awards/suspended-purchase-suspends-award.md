# A purchase that a call suspended also suspended an award

Found by an independent tester (a model). A value of 100 kW was not delivered beside 500 kW of spare power. The call displaced the award by the sum of
its scope, which included the suspended purchase. A larger value would instead have resumed the purchase.

From cluster version 7 the call decides on the lower trades first, and on the awards beside what remains.
`TestCallSuspendsAPurchaseButNotTheAwardBesideIt` shows it. Cost: a purchase is suspended even while a value outweighs it.
