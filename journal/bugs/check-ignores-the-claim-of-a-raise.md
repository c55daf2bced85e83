# The simulation's check ignores what a temporary raise claims

- **Found by** CI: seed 0 of the `hour` profile, after other fixes had changed its course. An order got nothing for two
  minutes, although two sites had 195 kWh above their floors and the only sale was 14 kWh.
- **Wrong guess.** The new admission of lost shares.
- **Cause.** A raise of the whole fleet was due within 12 minutes. Its sites had to charge about 300 kWh more, in part during
  the schedule, and the other sites had to offset that. So the order rightly yielded (D1, D4). The check took the energy that
  a sale can use from the applied floors, which reach a raise's target only later.
- **Fix.** The check subtracts what the raises claim by now. That is nothing until a site needs the time at half its power.
  It changes only whether sales and calls need the free energy, and not whether a target is feasible.
- **Test.** `TestOrderLeavesTheEnergyThatOffsetsARaiseDuringASale` fails with the earlier check. It also shows that the product
  is right: the sale is delivered, and uses nearly all that the order left.
