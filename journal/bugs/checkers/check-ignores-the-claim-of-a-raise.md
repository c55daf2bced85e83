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

## Independent review

A model that did not write the change reviewed it. The old check was wrong, but the change excused too much, and is narrowed.

- **The seed.** Its trace confirms the cause. Two sites got their raised floors during the schedule and charged over 200 kWh
  for them, more than the 180 kWh that the others could deliver.
- **A doubt.** The order had no end, so it displaced that schedule, and spent the kept energy once that began. The pause so gained
  nothing in this seed. It follows D4, since the order might have been cancelled, and the old check also counted displaced sales.
- **Too much.** A raise claims its whole target from 15 minutes before its deadline, but overrides orders only when full power
  is needed. The changed check passed an order that stopped 10 s early for a sale that ended before then. The old one rejected
  that. It also counted a raise that ends before the sale starts.
- **Narrowed.** A raise counts only if it forces its floor before a sale or a call ends, and lasts until that starts. The check
  computes that time itself. The seed passes with that.
- **Tests.** `TestCheckRejectsAnOrderThatYieldsToARaiseWhoseChargeCanFollowTheSale` fails with the first change.
  `TestOrderRunsBesideARaiseWhoseChargeCanFollowTheSale` shows that the product passes in that case.

## A sale or call that lasts until the raise is due

- **Found by** CI: seed 0 of the `day` profile at 2f704ad6. During a call of over ten hours, a raise was started that was due in 30 minutes.
  One site with an import limit stopped serving an order, another gave less, and for 17 s the check found the order feasible.
- **Cause.** The check counted only what the raise claims by now. But no net charge is possible during the call, so the other sites
  must offset the raise's whole deficit.
- **Wrong guess.** That the check only lacked the import limit in that claim. With it, the scripted test still failed for a minute.
- **Fix.** A raise counts its whole target if a sale or a call lasts from its forced charge until it is due.
- **Test.** `TestOrderLeavesTheEnergyThatOffsetsARaiseUnderAnImportLimit` fails with the earlier check. Its sale is delivered, and
  uses nearly all that the order left.

### Independent review

A second model reviewed this change. The old check was wrong in the scripted test, but the change excused too much, and is narrowed.

- **The seed.** In its trace `site-2`, which has an import limit, stops within 0.2 s of the raise and keeps its charge, as D4 allows.
  `site-0` resumes at about 100 kW after a crash. The excerpt does not show the call, and this review did not rerun the seed.
- **Too much.** A sale can use a raise's charge once the raise has ended. The changed check passed an order that stopped 70 s early
  beside a raise that ended halfway through a sale, although the product serves that order and delivers the sale.
- **Narrowed.** For a sale, the whole target counts only if the raise lasts until the sale ends.
- **Still lenient.** A call that outlasts the raise counts the whole target, because the seed's raise ends 135 s after it is due.
  To be exact there, the energy balance must return the raise's charge at the raise's end.
- **Tests.** `TestCheckRejectsAnOrderThatYieldsToARaiseThatEndsDuringTheSale` fails with the change as first written.
  `TestOrderRunsBesideARaiseThatEndsDuringTheSale` shows that the product passes in that case.
