# With slow registers, an order of 5 s was settled at 0 Wh

ID: fixes10a-10

- **Found by:** a model tester of [clients9-2](slow-register-settles-zero.md).
- **Cause:** A register counted as slow only after over 5 s of power.
- **Fix:** Two successive readings with power suffice, if the register is still unchanged 5 s later. A lone run that
  only one reading shows can still count at the time of its update.
- **Test:** `TestShortRunBetweenTwoUpdatesIsSettled`.
- **Cost:** None beyond that fix.
