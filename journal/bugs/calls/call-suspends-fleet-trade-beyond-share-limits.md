# A call suspended a fleet trade that could take none of its release

- **Found by** `mixed` seed 312, without a fault. Not run on real processes.
- **How it showed.** A limit of zero blocked one region during a call, and the other's shares were at their limits. A fleet order then suspended every trade, beside 1.2 MWh of free charge and a release of 35 kWh.
- **Cause.** [The earlier fix](call-suspends-a-harmless-sale.md) exempted a region's trade that spends only charge beyond the share limits, but no trade of the fleet.
- **Fix.** A trade of the fleet needs spare sustained power only if some site would spend charge that its share could take back.
- **Test.** `TestCallSuspendsNoFleetOrderThatSpendsOnlyChargeBeyondTheShareLimits`.
