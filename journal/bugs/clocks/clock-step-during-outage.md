# A clock step while all voters are down is taken for an outage (open)

ID: a-m-21

- **Found by** a review of [calendar-time.md](../../calendar-time.md).
- **Cause.** After a reboot of all voters, only the wall clocks span the outage. A step of 48 h and an outage of 48 h
  leave the same logs and clocks, so the voters alone cannot tell them apart.
- **Tried.** Holding every gap of over 5 s as a step passed the known issue's test. It left calendar time 10 minutes behind
  after a real outage of 10 minutes, so `TestCalendarTimeAfterARestartOfAllVoters` failed, and it was undone. Schedules and calls
  would run at the wrong hours until an operator came. The two tests give the voters the same kind of input.
- **Considered.** The sites' monotonic clocks could bound the outage, but a site may misreport or reboot, and calendar time
  would have to wait for them. That was not built.
- **Test.** `TestKnownIssueStepWhileAllVotersAreDownIsHeld` is expected to fail.
