# Three cases in which two claims exclude each other (a-m 23, 24, 26)

ID: a-m-23

A model's review of the documents listed these as broken promises.

- **A call in a split gets no share by default (open).** Releasing a share lowers a reserve, which P4 forbids in a
  split, so no default meets both. `standby_call_in_split` lets the operator choose.
  `TestKnownIssueCallInASplitGetsNoShare`.
- **A sale's recharge imports against an order.** `TestOrdersAndSignalsYieldToTheRechargeOfASale` has an accepted sale
  that needs more than the free energy, and an order that lasts until its start. One of them must yield, and D1 ranks
  the sale first.
- **A raised commitment stayed pending under a continuous order (fixed).** It took all free charge, but bought no energy
  against the order. After 12 hours its charging now overrides orders, and admission plans for that. It exceeds demand limits
  no more than before, and an outstanding refill comes first. The time is saved from cluster version 5.
  `TestRaisedCommitmentIsReachedUnderAContinuousOrder`. The cost is that `zephra verify` would report that charging in a
  scenario of over 12 hours (`TestKnownIssueCheckRejectsTheChargingOfAnOverdueCommitment`; a fix would be a new excuse in the
  check, and none was tried). A used contingency ranks below orders by design.
