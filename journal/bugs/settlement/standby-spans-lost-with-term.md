# A deposed leader dropped its unsaved standby spans

- **Found:** A review found it in the code. It was not run on real processes.
- **Cause:** The end of a term discarded the tracker's spans, saved or not.
- **Fix:** Confirmed spans, and unconfirmed ones with a deficit, move to an outbox that the node saves whether it leads
  or not.
- **Tests:** `TestOutboxKeepsConfirmedSpansAndDeficitsOfAnEndedTerm`.
- **Cost:** None. The time that a killed leader had not saved is still reported as unobserved.
