# The last contact moved back, and Commitment had two meanings

ID: console-27

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** A cut-off region's last contact moved back by 7 s while nodes restarted. During a call the console showed
  8.333 MWh and the command line 9 MWh.
- **Cause:** The API gives the earliest possible time, and each transfer between nodes subtracts their possible drift.
  The console showed the active commitment.
- **Fix:** A tab keeps the latest such time that it has seen. The console names the active commitment as such, beside
  the configured one.
- **Test:** `TestLastContactDoesNotMoveBack`, `TestCommitmentIsTheConfiguredOneDuringACall`.
- **Rejected or left:** The API's time still moves back, by 0.9 s over three restarts on the demo, because its age must
  stay an upper bound.
- **Cost:** None.
