# A link that stays slow dates readings early (open)

ID: n-z-25

- **Found by:** a model tester, on real processes.
- **Symptom:** A connection whose round trips take over 1 s for 30 s stores its readings early by the downlink's delay,
  possibly before those of the previous connection. Ages are right.
- **Cause:** A node measures only round trips, and takes the earliest time that they allow.
- **Fix:** None is possible without a trusted clock at the site: a slow downlink and a slow uplink give the same stamps,
  so any later date is late for one of them.
- **Test:** `TestKnownIssueSlowDownlinkDatesStoredReadingsEarly`.
- **Rejected or left:** [The design entry](../../reading-dates.md) lists the options. The one stored date that was 1.2 s
  off precedes later fixes, and its history is gone.
