# One long alarm stopped the archiving of all

ID: settle-20

- **Found:** A model tester put 96 schedules at risk.
- **Cause:** The alarm and its revisions exceeded one record, and all ended alarms are saved in one call.
- **Fix:** The archive shortens the longest messages of such an alarm until it fits.
- **Tests:** `TestAlarmBeyondOneRecordIsArchived`.
- **Rerun:** The reproduction `long-alarm-stops-archiving` passes on real processes.
- **Cost:** Archived messages can be cut after about 2,000 characters.
