# A late OpenADR price took outdated units of the program

ID: fixes13b-6

- **Found by:** a model tester, on real processes. A regression of the scan for ended events at one page a poll.
- **Symptom:** After the program changed from KWH to MWH, a price of 250 was saved as 250,000 per MWh.
- **Cause:** Only an active event made a poll read the program again.
- **Fix:** So does a new or modified event from the scan that states no units.
- **Test:** `TestEndedEventTakesTheCurrentUnitsOfTheProgram` failed without the fix.
