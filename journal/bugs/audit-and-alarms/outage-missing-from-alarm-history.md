# A loss of the quorum left no entry in the alarm history

ID: console-22

- **Found:** A model tester stopped two voters for 40 to 75 s.
- **Cause:** Only a leader records alarms, and the next one saw no condition.
- **Fix:** From cluster version 4, the first entry of a term adds the ended alarm `leader_outage` if it follows the
  previous entry by over 15 s while a site is leased.
- **Tests:** `TestOutageOfTheLeaderIsRecordedFromVersion4`. On real processes, an outage of 40 s was recorded once,
  and two failovers were not.
- **Cost:** A new alarm name. Its start is the last saved entry, up to 5 s before the outage.
