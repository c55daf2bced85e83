# A restore dropped the extension of a raise

ID: fixes10b-2

- **Found by:** a model tester of the recovery and audit fixes.
- **Cause:** A reserve at a saved raise's level was taken for that raise, whatever end the site reported.
- **Fix:** An end after that of every saved raise marks a lost raise.
- **Test:** `TestLostRaiseKeepsItsOwnEndBesideSavedOnes`.
- **Cost:** A site that has not heard of a raise's early end keeps it until the planned one.
