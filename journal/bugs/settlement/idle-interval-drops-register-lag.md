# An idle order was settled at -1,333 Wh

ID: fixes10a-2

- **Found by:** a model tester of [clients9-2](slow-register-settles-zero.md).
- **Cause:** An interval without power or an update did not search for pending energy, but its neighbor did.
- **Fix:** If any interval of a query may have a slow register, all are read with the search.
- **Test:** `TestPendingUpdateOutlastsAnIdleInterval`.
- **Cost:** None beyond that fix.
