# Short orders at 20 a second made nodes disconnect sites

ID: settle-19

- **Found:** A model tester placed 20 orders of 30 ms a second, each 3 s ahead.
- **Cause:** A site sent a status at each change of its timetable, and a node permits 10 unsolicited messages a second.
- **Fix:** After a burst of 50, a site sends at most 5 such statuses a second. It delays the newest one, and drops none
  that would be the last.
- **Tests:** `TestFrequentChangesOfATimetableStayWithinTheMessageRateOfANode`. The reproduction passed 3 of 3 runs on
  real processes.
- **Cost:** At that rate, the center learns of a change up to 200 ms later. Sites need the upgrade.
