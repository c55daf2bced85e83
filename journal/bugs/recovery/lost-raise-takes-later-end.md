# A lost raise lasted until the end of an unrelated one

ID: fixes10b-3

- **Found by:** a model tester of the recovery and audit fixes.
- **Cause:** An envelope had the latest end of all raises, also of those that claim nothing yet.
- **Fix:** Those count only if no other claims anything. Overlapping lost raises keep the highest level until the last end.
- **Test:** `TestLostRaiseKeepsItsOwnEndBesideSavedOnes`.
- **Cost:** None.
