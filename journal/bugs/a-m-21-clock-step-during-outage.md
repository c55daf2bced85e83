# A clock step while all voters are down is taken for an outage (open)

- **Found by** a review of [calendar-time.md](../calendar-time.md).
- **Cause.** After a reboot of all voters, only the wall clocks span the outage. A step of 48 h and an outage of 48 h
  leave the same logs and clocks, so the voters alone cannot tell them apart.
- **Considered.** Holding every such gap as a step would put schedules and calls on the wrong hours after each real
  outage, until an operator came. The sites' monotonic clocks could bound the outage, but a site may misreport, and that
  needs a new rule for calendar time. Neither was built.
- **Test.** `TestKnownIssueStepWhileAllVotersAreDownIsHeld` is expected to fail.
