# A fleet award's value took the power of a regional award

Found by tracing the `awards` seed 3056. Dispatch gave the fleet's value to a group with an award of its own, up to the group's rating, while other sites had room.

The bound on what an award's scope carries now also applies to an award around it, unless that lacks power. The bands of the other sites widen for what the bound
withholds. `TestOuterAwardLeavesThePowerOfAnInnerAward` shows it. Cost: none.
