# The console showed an old result for a new order if the lookup of an equal one failed

ID: fixes18c-4

- **Found by:** a model tester.
- **Symptom:** An order of 100 kW was saved and its response lost, and 200 kW was saved. The lookup for a further order
  of 100 kW failed. The dialog showed "Saved" with the first version, and 200 kW stayed active.
- **Cause:** The dialog took any failed lookup for a missing result, and repeated the first key. It did so before the
  fix of clients17-9 too.
- **Fix:** If the tab has since sent another request to the same path, and the lookup gives neither a result nor
  `not_found`, the dialog sends nothing and says so.
- **Test:** `TestOrderIsNotRepeatedAfterALaterOneWhileItsOutcomeIsUnreadable`, in a browser. On real processes the dialog
  shows the old version before the fix, and sends nothing after it.
  `TestRenumberedRepetitionOfASavedOrderIsSavedOnce` now injects `not_found`, since a network error no longer leads to a repetition.
- **Cost:** Such a change cannot be sent from that tab until a lookup succeeds.
- **Later:** `TestNewestChangeIsRepeatedWhileItsOutcomeIsUnreadable` and its unnumbered variant restore the case of a repetition
  after a failed lookup. The first hung in 3 of about 140 runs, with no dialog open after a click. The tests clicked at a position
  that they had read earlier, and the page probably moved when the quorum returned. They now read it in the same task as the click,
  and 112 of 112 runs passed. That is too few to prove the cause.
