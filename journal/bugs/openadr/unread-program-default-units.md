# An event ran with unchecked units while its program could not be read

ID: clients6

- **Found by:** a model tester, by reading. Real processes confirmed it.
- **Symptom:** With status 503 for a program whose units are W, an event for 100 kW placed a call of 100 MW.
- **Cause:** The state could not tell a program that states no units from one that was never read.
- **Fix:** The state records each answer for the program. A new event with unknown units waits for one, with an alarm.
- **Test:** `TestNewEventWithoutUnitsWaitsForTheProgram` failed without the fix.
- **Rejected or left:** Withholding every event at each failure would end running calls. So the last answer applies
  (`TestNewEventRunsWithTheLastAnswerForTheProgram`), and an event from before cluster version 4 keeps running.
- **Cost:** A field of each event. If every request for the program fails with a server error, events without units do
  not run, and an operator must place their calls.
