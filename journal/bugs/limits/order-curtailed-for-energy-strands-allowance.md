# An order that was curtailed for an award's energy kept its allowance

- **Found:** By a developer (a model), from the code of [a related fix](order-without-energy-strands-allowance.md).
- **How it showed:** Under a limit of 500 kW, an order at 0 W kept its allowances, and another group's order got 228 of the 400 kW that were free. One of the two had to take sold energy.
- **Cause:** The division knew such a curtailment only through the bands, which apply only while an order may not spend sold energy.
- **Fix:** Dispatch and the division share `planFilter`, which applies the plan's withholdings and curtailments. Those depend on no allowance.
- **Test:** `TestOrderCurtailedForTheEnergyOfAnAwardStrandsNoAllowance`.
- **Cost:** An order whose curtailment is lifted early waits for the next division.
