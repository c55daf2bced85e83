# An order spent the energy of a second announced call (core17-8)

- **Found by** a model tester. Two calls of 6,667 Wh were announced 15 s apart, and an order ran beside them. The second got 1,580 Wh.
- **Causes.** Since [core3-8](order-spends-announced-call.md), the forecast ended every order with the next call. It so
  counted on a recharge that the order's target prevents. Also, a site that rests below its floor between two calls passed no
  requirement on to earlier times, so the bands lost what the second call needs of it.
- **Fix.** Orders now count as running through each call that starts before the refill of an earlier one is due. Between calls, a
  resting site keeps the part of its share that the later one needs. No entry is applied differently.
- **Failed attempt.** The first change alone passed the tester's case, but the second call of the test still got nothing.
- **Tests.** `TestOrderLeavesTheEnergyOfACallThatPrecedesTheRefillOfAnother`. `TestOrderRunsBesideASeriesOfCallsThatRefillsCover` guards
  against core3-8. On real processes the second call got 1,578 Wh before, and 6,803 Wh after.
- **Cost.** An order or a signal beside several announced calls stops earlier.
