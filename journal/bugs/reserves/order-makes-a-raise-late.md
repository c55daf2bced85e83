# An order keeps a raised floor pending at a full site (fixes13d-3, fixes14a-1 and 2, partly fixed)

- **Found by** a model tester. A raise needed its sites' shares to move, the other sites had no free charge, and an order of
  0 W kept them from charging for good.
- **Cause.** The fleet charged against orders only if the confirmed shares were below the commitment. They included the
  part that the floor had displaced.
- **Fix.** While a pending base waits for such a share, outside a split, that part counts as uncovered.
- **Cost.** Orders yield meanwhile, with `reserve_overrides_orders`. That starts when the floor takes its target, about two
  minutes before `ready_by`, so a raise for which the others must charge longer is still `late`.
- **Test.** `TestOrderYieldsToTheChargeForAShareThatAFloorDisplaces`. The tester's script passes on real processes.
- **Regression (fixes14a-1).** Beside a pending commitment, each replacement became active commitment, so one raised reserve
  charged all of it against the order. The fix now applies only while no commitment is pending:
  `TestRaisedFloorChargesNoPendingCommitmentAgainstAnOrder`.
- **Regression (fixes14a-3).** The fix also counted a draining site's share as covered. The allocator did not, so it granted no
  small headrooms, and nothing charged for a failed battery. That part is undone: `TestLostShareIsReplacedBesideADrain`.
- **Open beside a pending commitment.** The floor waits until that is complete:
  `TestKnownIssueOrderKeepsAFloorPendingBesideAPendingCommitment`.
- **Beside a met contingency (fixes14a-2, fixes18a-2 and 4), fixed.** The allocator kept a contingency that was met, so the share
  waited for a replacement. An order, an import limit or a failed battery could prevent that for good. After 30 s, the part that
  does not fit is now lowered against the commitment alone, as E3 allows.
- **Cost.** The contingency is then unmet, with its alarm, until the sites have charged it again. A drain that it held back
  then goes ahead too. The timer is one for the fleet, and a new leader starts it again.
- **Tests.** `TestRaisedFloorUsesAContingencyThatFreeChargeCannotKeep` and `TestRaisedFloorDoesNotWaitForAFailedBattery`. The
  testers' scripts pass on real processes.
- **Failed attempts.** Lowering all of the displaced part went below the site's limit, which the ledger rejects. Charging against
  orders for the replacement (a3c3ca06) kept the contingency, but took the power of accepted sales (`market` 576 and 937), charged
  the whole target of a later raise first (fixes18a-1), and never ended at sites that could not charge.
