# Three cases in which two claims exclude each other (a-m 23, 24, 26)

A model's review of the documents listed these as broken promises.

- **A call in a split gets no share by default (open).** Releasing a share lowers a reserve, which the brief forbids in a
  split, so no default meets both. `standby_call_in_split` lets the operator choose.
  `TestKnownIssueCallInASplitGetsNoShare`.
- **A sale's recharge imports against an order.** `TestOrdersAndSignalsYieldToTheRechargeOfASale` has an accepted sale
  that needs more than the free energy, and an order that lasts until its start. One of them must yield, and D1 ranks
  the sale first.
- **A raised commitment stays pending under a continuous order (open).** It takes all free charge, but buys no energy
  against the order. Only a deadline like that of a refill would end this, and none was added. A used contingency ranks
  below orders by design. `TestKnownIssueRaisedCommitmentStaysPendingUnderAContinuousOrder`.
