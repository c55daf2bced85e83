# Groups inside regions

## The problem

Markets dispatch by node and utilities by feeder, and only the fleet or a region could be addressed. A feeder as a region became a
failure domain: 7 offline homes split the whole fleet.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Shape | Labels can overlap, as a market node and a utility's territory do. Overlapping targets need a flow problem in each round, and have no rule for whose energy is whose. | A tree of four levels. The rules for the fleet and its regions then apply by recursion. |
| A scope's index | A table of parents must be passed to every pure function, and copied for every reader. | The integer holds its ancestors, so containment needs no state. Regions and the fleet keep their old values, so stored claims need no migration. |
| Cost of idle groups | Sums for each group in each round. | A **zone** exists only for a region and for a group with an open trade. A site belongs to the innermost zone around it. |
| When a site moves | At once would count a silent site's old timetable in its new group. An acknowledgement adds a state to every site. | With its next renewal, which proves contact and carries the new timetable, or at its expiry. |
| Removing groups | Past trades and readings name a group by its number. | Never. The answer names each new group, and no request may respell one. |
| The API's field | A second field `scope` beside `region` would need a rule for both in every request and response. | `region` takes a path. The command line has both flags. |
| Calls by scope | The commitment, its shares and its refill belong to the fleet. | Calls stay with the fleet. An order or a schedule serves a feeder. |
| A token's power | A bound for each trade is evaded by sending two. A check in the API races with concurrent requests. | The state machine bounds the sum at each time. |
| An order's offset | Counting only the order's power let an order of 0 W cancel any inner sale. Refusing a later inner trade would let the token block others. A cap in dispatch would change what an order means for settlement and both checkers. | The order counts with the extremes of its offset, and a later trade beyond those cancels it. |
| A token's reads | Capability and settlement of a scope depend on the claims around it. | Not restricted. |

## Checks

Package `tracking` resolves targets over the tree with its own path arithmetic, and still imports nothing from dispatch. It needs fixed
scopes, so seeds in which sites move compare power with the targets only after the faults. The profiles `groups` and `group-market`
are separate, so every seed of the other profiles draws the same numbers as before.

## What the seeds found

Of 332 `group-market` and 260 `groups` seeds, nine failed at first.

| Cause | Where | Fix |
| --- | --- | --- |
| Groups that carried their region's sale did not give way to an opposite sale of the fleet. | Dispatch | A scope inherits a range, and returns its children first. |
| A region's reach included what its groups may carry for the fleet. So the fleet's sale replaced that region's shortfall, and a call was short. | Dispatch | `reach` and `fullReach` |
| The check asked a group to make up for its region's order, as far as the fleet had a sale. | `tracking` | Only the claims of the judged scope and inside it move an inner scope. |
| The check asked a region without an order to make up for its group. | `tracking` | Such a region passes the shortfall on. |

Two more failed at 6b27fac8.

- `groups` seed 338 broke E7 by 59 Wh, without any group. A call's later round in a deficit withdrew a site's unconfirmed grant. An
  acknowledgement, 3 ms earlier in the log, had confirmed 631 Wh of that grant. The lowerings then exceeded the 1,548 Wh that the call could
  spend, and the ledger rejected two, after the commitment had fallen for them. The leader cannot prevent that race, so the state machine
  now spends only what the accepted lowerings release (`SpendsOnlyAcceptedLowerings`).
- In `group-market` seed 310, a region's sale lacked 9% without an alarm. One of its groups could not reach 3.7 MW of its sale, which an
  opposite sale of the fleet cancels. Dispatch netted only against the direct parent, so the fleet was 3.7 MW off while the region had a
  target. It now nets against every ancestor. The first guess, a tolerance of the alarm, was wrong: the alarm named the sales of the groups
  that carried the excess, while `tracking` also charges it to the region's sale. That difference remains.

At 8478a816, 3 of the first 428 `group-market` seeds failed, and 3 of about 400 `groups` seeds. Four were traced or run again.

| Seed | Cause | Fix |
| --- | --- | --- |
| `groups` 212 | The check expected the fleet to gain an avoidable recharge inside a region that met its order, and so would offset it. | `tracking` counts that gain only up to the region's target. |
| `groups` 418 | In the plan, a scope with only an order kept its inner scopes from carrying a sale of the fleet. The other sites then kept all of their energy from their orders. | A scope carries the nearest outer sale, whatever lies between. |
| `group-market` 376 | A group's purchase needed its site to deliver outer sales first. Slices moved that power last, and an inner scope kept its setpoints when an outer target changed. | A split is immediate if slices would cost a schedule over 1% of its energy. |
| `group-market` 103 | Not traced. It already passed at aedc7887. | |

The fix of seed 418 alone made seed 376 pass, because another power was then accepted. Its cause remained:
`TestGroupMakesRoomForItsPurchaseWithAnOuterSale` lacked 23 to 29%.

## Open

With those fixes, the `group-market` seeds 1,000 to 1,099 pass. Of the same `groups` seeds, 1046 missed a fleet order for 4.7 s, beside a
silent site and without any schedule. It is not traced, and unrelated changes have since made it pass.

## What an independent check found

It ran three voters and 10 to 16 simulated batteries as processes, and compared the answers with the batteries' true power.

| Finding | Fix |
| --- | --- |
| A stop of a group was `enforced` with no site that may run, while a site with a pending move into it ran. An offline part can keep a move pending for hours. | The stops of both groups apply at once. |
| A move out of a stopped group restarted the site without a word. | The answer warns of it. |
| A token for 100 kW set a day-ahead price, and the plans of two sites then discharged over 440 kW. | A token with a maximum power may set only real-time prices. |
| After a move, a group ran at 350 kW under an order of 300 kW until the next split. The correction kept the error as its part of an outer sale. | The correction after a move first returns each inner scope to its target. Starting a split in slices instead still left the error after 8 s, because it moves such power last. |
