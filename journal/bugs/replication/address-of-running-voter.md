# `cluster add` accepted the address of a voter

ID: ops9-lead

- **Found by:** a model tester, in one run. The new node could never start, and blocked other changes until its removal.
- **Cause:** Only the node ID was checked.
- **Fix:** A peer address of a voter that stays is refused.
- **Test:** `TestOnlyAReplacementTakesTheAddressOfAVoter`. On real processes, 3c86fe0 added the node. The fix refused it,
  left no node directory, and accepted `cluster replace` at the same address.
- **Cost:** None.
