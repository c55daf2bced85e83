# The reserve stayed 0.2% short beside free charge (not reproduced)

**Found.** In one run of a model tester, two large batteries failed during a call and a blackout. The reserve stayed
0.2% short for 9.5 s.

**Tried.** 200 fleets of the energy model lost their two largest batteries and a third during a call. In one, a deficit
stayed beside free charge: 88 Wh of 1.82 MWh, beside 118 Wh.

**Result.** No share takes the last 0.1% of a battery's capacity above its floor, nor 2 s of its discharge, or the site
would have to recharge against the call. That probably explains the tester's run too. Nothing was changed.
