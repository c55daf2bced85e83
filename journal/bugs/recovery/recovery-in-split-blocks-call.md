# After a recovery in a split, no call could be served

ID: ops9-1

- **Found by:** a model tester, with `standby_call_in_split` on and one region silent during a restore.
- **Cause:** Calls wait for `commitment set`, which after a recovery counts as a lowering, and so is refused in a split.
- **Fix:** With that setting, a commitment of at least the saved one is accepted in a split. Only calls lower a share
  there. Without the setting a call gets no share in a split anyway, and the refusal stays.
- **Test:** `TestContractWithCallsInASplitAllowsConfirmingTheCommitmentThere`.
- **Cost:** Under that setting, a commitment below a lost one can be saved in a split. Its surplus is released afterwards.
