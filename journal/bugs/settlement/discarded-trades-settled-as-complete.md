# After `--discard-telemetry`, a delivered order was `complete` at 0 Wh

- **Found by:** a model tester, by reading. Reproduced on real processes, with a site that starts with an empty spool.
- **Cause:** Stored readings that begin with the first of a boot count as all of a site's. Earnings likewise took the
  first stored reading for the start of the fleet, so the month could close without `--allow-incomplete`.
- **Fix:** The recovery saves the time up to which readings are discarded. Earlier trades and earnings without readings
  are `incomplete`.
- **Rejected:** Dropping those trades would hide what they requested, and let the month close without them.
- **Tests:** `TestTradeWithDiscardedReadingsIsIncomplete`, `TestMonthWithDiscardedReadingsIsIncomplete`.
- **Cost:** The snapshot field `TelemetryDiscardedUntil`.
