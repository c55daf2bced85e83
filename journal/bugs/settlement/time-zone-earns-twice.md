# A new time zone made energy earn twice

ID: settle-12

- **Found:** A model tester changed a site's zone after closing a month.
- **Cause:** Each month used the present zone.
- **Fix:** The month record keeps each site's zone, in which the adjacent months then start or end.
- **Tests:** `TestMonthStartsWhereTheClosedMonthEnded`.
- **Rerun:** The reproduction `time-zone-change-earns-twice` passes on real processes.
- **Cost:** A new field of the month record. Months that 3c86fe0 closed lack it.
