# An invalid price event kept a deleted limit

- **Found:** By an independent tester (a model), on real processes. The utility deleted its limit of 0 W and called 200
  kW, and the call got nothing. No release has this.
- **Cause:** An error of a whole event put both directions in doubt, whatever its payloads.
- **Fix:** Such an event concerns only the limits whose payload types it names, or both if it names no type.
- **Test:** `TestInvalidEventOfAnotherActionKeepsNoDeletedLimit`.
- **Cost:** None.
