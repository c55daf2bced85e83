# A signal without unsold energy, or an unreachable target, absorbed an award's values

Found by 400 random sets of orders and signals around one award, on the model of `control/round`, in which the award's true response was measured.

- The curtailment of a stopped signal was its measured shortfall. An opposite value reduced that, so the signal got the value's power and the scope did not move. Signals
  inside and around the award's scope had no stated curtailment. It now follows from the power that the bands leave, without the values, for each target in and around the
  scope. It is renewed, and no longer lapses every 5 s. `TestSignalWithoutUnsoldEnergyAbsorbsNoValueOfAnAward` shows it.
- A region whose order exceeded its power counted as already carrying an opposite value. That excess is now curtailed whenever the inner scopes must carry a value.
  `TestUnreachableTargetAbsorbsNoValueThatItsSitesMustCarry` shows it.

Cost: the leader reads every site's band once a second while such a curtailment lasts.
