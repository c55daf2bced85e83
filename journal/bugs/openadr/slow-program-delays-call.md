# A slow answer for the OpenADR program delayed every call

- **Found by:** a model tester, as a lead.
- **Symptom:** With one saved event without units and answers after 8 s, a call that stated its units started 15.2 s late.
- **Cause:** Every poll waited for the program before it saved anything.
- **Fix:** Only a poll with a new or modified event without units waits. Any other leaves the request running after 1 s.
  The same call then started after 1.8 s, on real processes.
- **Considered and dropped:** Running a new event on the last answer. Changed units would call 1,000 times the power.
- **Test:** `TestSlowProgramDelaysNoEventThatNeedsNoAnswer` failed without the fix.
- **Cost:** A slow answer takes effect one poll later.
