# The focus passed to the button of another alarm or call

ID: console-25

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** Enter opened the dialog of a row that had just arrived. A note stayed for the next acknowledgement.
- **Cause:** Rows were reused by index.
- **Fix:** A row with an ID is reused only for that ID, and an absent banner keeps its index. A saved acknowledgement
  clears the note.
- **Test:** `TestFocusStaysWithItsAlarmAndTheNoteIsUsedOnce`.
- **Cost:** None.
