# An ended call turned a deficit into a refill

ID: fixes8-4

A model tester ended a call after 3 s. A deficit of 240 kWh became a refill of 12 hours, and its alarms cleared.

**Cause.** The returned commitment followed `Confirmed`, so the unused release first covered the deficit.

**Fix.** The ledger keeps the enforced deficit that a call finds, and the returned commitment follows the enforced reserve
at that distance.

**Invariants.** Spending and returning change the active commitment and the shares by the same energy, so neither changes a
deficit. The deficit that a call has found only falls. Only a deficit beyond it outranks a running call. A call that leaves
the lowered commitment met, as one for the whole commitment does, has ended the deficit, and all of it returns as a refill.

**Test.** `TestCallThatEndsEarlyLeavesTheDeficitUnchanged`.

**Cost.** Two fields of the ledger, from cluster version 4.
