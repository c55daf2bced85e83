# A slow register gave a blackout's energy to a later order

ID: fixes10a-8

- **Found by:** a model tester of [clients9-2](slow-register-settles-zero.md).
- **Cause:** The estimate of the pending energy used the grid's power, which is zero in an island.
- **Fix:** It uses the battery's power.
- **Test:** `TestUpdateAfterABlackoutLeavesOutTheIsland`.
- **Cost:** None beyond that fix.
