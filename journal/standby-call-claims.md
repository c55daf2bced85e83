# Standby calls and the commitment beside other claims

Twenty-one open bugs concerned what a call may release, when the commitment returns, and what is forecast. They have three
causes: the ledger fixed an amount once that later changes, four planners each know a part of the timeline, and figures that
nobody can know were shown as exact. The classes are model-labelled.

## The ledger

| Problem | Options | Chosen |
| --- | --- | --- |
| An expiry after a call's first release withheld the shares of returned sites. | Add each expiry to `CallDeficit`, with a margin for its decay until the entry is applied; or derive the permitted deficit when it is needed. | The second, `GetPermittedCallDeficit`. The first stores one more account, and `LimitCallDeficit` clears it while unreleased shares still cover the commitment. The derived bound has no term in time, so planning and applying agree. A lost share still reduces it. |
| A restored leader took a call's lost release for a lost share. | Raise no share until `commitment set`, which had failed before; or exempt only the call's unreleased energy. | The second. |
| A long call suspended another's refill. | Return the energy when the first call ends; or when its refill is due. | When it is due, at least two minutes before the deadline. An earlier return turns the contingency into commitment while the running call may need it, which once cost a call 53 of 100 kWh. The cost is that an order may spend the free charge before then. |
| A floor stayed pending beside a pending commitment. | None other. | The share that must leave activates no commitment, and is lowered against the active one. Once the whole commitment is confirmed it all activates, or a lasting split would keep a refill overdue. |

## Planning

**Announced calls.** `solveServed` now counts their missed energy too, so orders yield to their charging, and the forecast reads
the same solution. A site below its floor also had to keep the requirement of a later call.

That alone cost an order 19% of its power beside eight calls that refills cover. I first suspected the bands. The cause was
`ListRecharges`: once any recharge overrode orders, even 20 hours ahead, every allowance became a hard limit, and an allowance is a
mean over a quarter hour. Sales had the same fault. Now only an allowance that forbids a direction overrides an order.

The solver assumes that each call starts from full shares. So between two calls of 250 kWh under a commitment of 300 kWh, the order
yields 277 kWh, where about 230 would do.

**A sale beside a small silent share.** Admission assumed the expiry, which is not always the worse case. Scaling the raise's charge
by the deficit would be one more prediction of the allocator, so the sale must now fit both outcomes. An offer in those seconds
still assumes the expiry, and can be refused.

**A deficit beside a raise.** It takes the raise's capacity only if the other sites can charge the replacement in time. This
reverses one earlier choice: a fleet that could never hold both now shows a deficit of 104 kWh for four hours, and meets the
raise (D1). A share that had not moved when the deficit arose still stays, because P2 forbids that lowering. The estimate assumes full
charging power, which an order can withhold until the floor is pending.

**A shorter call duration.** I guessed that the false risk lasts only until the contact check. It lasted through the sale's start,
with the duration still pending. So the risk is labelled as an upper bound while the duration is pending.

## The energy of a call

| Problem | Result |
| --- | --- |
| A catch-up despite an excess in an outage | The new leader credits what its first sample has beyond all claims, as far as the registers prove it, as settlement does. It subtracts what silent sites have stated to charge in the outage, which the bound had omitted. The call of 21.7 kWh got 22.2 kWh in place of 22.9. Deleting the catch-up would leave calls short whenever silent sites do charge. |
| A catch-up despite an excess of the regions | The check was wrong. Settlement gives that energy to the regions' orders. |
| A restore, reset meters, or stopped sites that have stated a charge | Unobservable. An open call has an uncertainty, and its shortfall is a range. Counting all unobserved time would have blurred a shortfall that the registers prove, so the leader subtracts the time that they cover. My first version passed in the model and failed twice on real processes: before the first sample after an outage, and after a restore within 19 s, which counts as observed at that sample's 0 W. Both are now uncertain. The leader holds the second in memory, so a further leader or another call forgets it. |
| A call of 35 s was seen to run 6.9 s on through a leader kill | Not reproduced. In 40 simulated runs with a kill at ten times, the power ended at most 5.55 s after the duration, and the limit is 5.35 s plus the sites' response. Three such calls on real processes ran 5.33 to 5.35 s on by their meters. The manual had implied 6.35 s, and now states the limit from the saved start. |

## Policies

A call in a split, a failed battery or a raised floor during a call, unstated self-discharge, netted schedules, and the 10 s after
a raise follow from the ranks of D1 and from P4. Their tests now assert the bound and the forecast, and the manual's limits list them.

## Independent review

- **The reversed test.** A share leaves only with its replacement, so a fleet that can never hold both must choose when the
  battery fails, and D1 chooses the raise. But the 104 kWh were physically there, and an order could spend them: on six real
  sites an order of 10 MW ran 42 s at full power, against 12 s on a6bdb883. Now orders stop at the sites of a near raise once the charge
  above the present floors only just covers the commitment. In that run they stop after 24 s, which is when
  the 30 s after the center's start end, in which nothing overrides an order. Restoring the old choice would leave an accepted raise unmet.
- **A lowering without contact.** Beside a pending commitment, an overdue share was lowered even if its site had not answered
  the contact check (E5). Found by reading, and fixed.
- **Accepted.** The 24 of 540 kWh: the only remedy is a lowering in a deficit. The least shortfall of an open call: an ended call
  of a6bdb883 already subtracted its uncertainty. A refill that returns when due: it meets its deadline, and the earlier return
  has a measured cost. `MeasureCallEnergy`: it credits a call with less, so it demands more energy, and follows settlement.
- **Held on real processes.** Refill times of 20 s to 12 h under an order, under a signal, with churn and a round trip of 300 ms, and
  two overlapping calls: no violation. The overrun of 6.9 s was not tried again.
