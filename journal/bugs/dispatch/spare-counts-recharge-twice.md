# A controller that returned after a spare counted a recharge twice

ID: clients3-1

- **Found by:** a model tester, on real processes, in a review of earlier fixes.
- **Symptom:** 6,832 Wh were stored for 4,090 Wh.
- **Cause:** [An earlier fix](../sites/restart-during-recharge.md) took the inverter's long timer as proof that no other
  controller had run. A spare's recharge leaves the same timer.
- **Fix:** That rule is deleted: a checkpoint is used only within 30 s.
- **Test:** `TestOldCheckpointOfARechargeIsNotUsed`.
- **Rerun:** `spare-controller-counts-recharge-twice` passes.
- **Rejected or left:** `WSetRvrtRem` could date the last write, but it is optional, and a spare without contact counts
  a recharge without writing (reasoned only).
- **Cost:** A downtime of over 30 s during a recharge again misses its energy, at most 5 minutes of rated power:
  `TestKnownIssueLongDowntimeMissesTheEnergyOfARecharge`.
