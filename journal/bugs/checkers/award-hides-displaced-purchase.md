# The check expects a purchase that a call suspends beside an award

- **Found:** By `awards` seed 8113. A purchase was settled at 0 Wh, and the check expected its 855 Wh.
- **Cause:** A call suspends a purchase even while an award's value outweighs it. The check's targets follow that rule, but its sales still added the value.
- **Fix:** It judges the schedules and the signal without the awards. Such a purchase now needs an alarm.
- **Test:** `TestCallDisplacesAPurchaseThatAnAwardsValueOutweighs`.
