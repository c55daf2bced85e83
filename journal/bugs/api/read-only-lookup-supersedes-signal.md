# A read-only token saw a running signal value as superseded

- **Found by** an independent tester (a model).
- **Symptom:** The sender saw `enforced` for the same key.
- **Cause:** The lookup searched the signals under the name of the reader.
- **Fix:** It uses the owner of the key.
- **Test:** `TestReadOnlyTokenSeesTheStateOfTheNewestSignalValue`.
- **Cost:** None.
