# After a restore, a lost raise's floor fell early

ID: fixes10b-1

- **Found by:** a model tester of the recovery and audit fixes.
- **Cause:** A site reported the end of a saved raise for next week, so its reserve was taken for a step of that raise.
- **Fix:** That rule is deleted.
- **Test:** `TestLostRaiseKeepsItsOwnEndBesideSavedOnes`.
- **Cost:** A step that the backup lacks stays until the raise's planned end, even if it is ended early.
