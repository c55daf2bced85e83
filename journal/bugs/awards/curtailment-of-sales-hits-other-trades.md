# A curtailment of sales fell on orders and signals

Found by tracing the `awards` seeds 2026 and 2029. The plan for the sales holds the scope of an order at rest, so a forced recharge there counted as a sale's
shortfall. Dispatch subtracted it from the signals and orders first, which then lacked that power for 10 to 14 s beside enough energy. A signal
also absorbed a true curtailment of a sale, which went on to spend the award's energy.

That curtailment now falls only on the trades that may spend sold energy. `TestOrderBeforeAnAwardIsNotCurtailedForARecharge` and
`TestSaleBesideASignalLeavesTheEnergyOfAnAward` show it. Cost: none.
