# A search of the alarm history missed sites beyond the first 20

ID: console-24

- **Found:** A model tester cut off 30 sites, and searched for the last.
- **Cause:** The record of an alarm held only 20 site IDs.
- **Fix:** From cluster version 4 it also holds a bit for each site. A search adds the matching sites to the listed
  ones.
- **Tests:** `TestSearchFindsAnAlarmByASiteBeyondTheListedOnes`.
- **Cost:** Up to 1 byte for each 6 sites in such a record. The bits cover the first 320,000 sites, and not the alarms
  from before the upgrade.
