# Crediting a scope only from its own batteries

## The problem

A region with a sale of 180 kW rests, beside a fleet signal of -200 kW, and the other sites run at -20 kW. Either the region delivers
both trades, because the others can do no more, or it is stopped. The meters are the same in both cases, and under a fleet order also
when the others could do more. Testers had a stopped region paid in full, an empty one shown as delivering, and a precision of 1 at 0 W.

## The options

| Option | Result |
| --- | --- |
| Never carry an opposite trade | Simple, but a fleet schedule or signal then fails whenever every region has a trade. Reasoned. |
| Infer more carefully from the meters | Impossible, by the example above. |
| Save the carried power | It changes with every signal value, and a sample each second misses much of a value that lasts 2 s. A failover would lose energy of trades that were delivered. Reasoned. |
| **Save the reach while it is below the target** | Nothing is saved while a scope can deliver, so the division is then as before. One entry covers a whole stop. |

The bound is saved in the entry that changes the setpoints. It is a field of each active claim, so order runs, the API, risks and
settlement read one value. A line keeps it in its spans, so a backlog gives the same result after the state has dropped it.
Lines that a release has stored have no bound, and keep their amounts.

## What else had to change

- Removing the netting from dispatch alone would have made accepted sales short. The energy plan divided a fleet purchase among all
  batteries, so an empty region did not charge for its sale, and ran at -20 kW while the other region had room. The first fix used such
  batteries last in the initial flow. That failed `market` seed 0: the network cannot reverse a battery, so a fleet sale stayed on the
  sites that an order needed, and the order got 0.4 of 22.8 MW. The plan is now unchanged, and a reservation also solves it without
  the opposite carrying. The batteries of such a sale keep what either solution needs.
- Dispatch gave an opposite trade first to a region that could not sustain its own. An empty region would have charged for a second,
  become able, and been credited again. Removing that step failed `TestGroupMakesRoomForItsPurchaseWithAnOuterSale`, because the plan
  may count on an earlier outer trade to fill or empty a scope. It now applies only to a site that must prepare for a later claim.
- A silent site's range is its stated power, so it looks unable. An [earlier attempt](bugs/settlement/failed-region-is-settled-as-delivering.md)
  failed on that. Such a site now counts with its last reported range while its lease lasts, but not for an order that it may never have received.
- In the demo with 300 sites, a region that had sold 3.6 MW still rested under a fleet purchase, because the other sites kept their
  demand limits. Trades outrank those (D1), so they are now exceeded first. That can raise clients' peaks where the fleet's net power
  alone would not, so the warning of a schedule and the peak-safe offer count on no such carrying.

## What is left

- A scope's reach follows its statuses, and a bound is replaced at most every 0.5 s. A credit can be off by the energy of that time.
- A scope that is unable carries at most the outer trade less its own, as before.
