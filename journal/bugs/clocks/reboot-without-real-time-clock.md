# Readings from before a reboot were shown as 1 s old

ID: site-6

- **Found by:** a model tester, on real processes.
- **Symptom:** At a host whose wall clock restarts with each boot, ages lacked the whole outage.
- **Cause:** The node detected a reboot only by a disagreement of the site's two clocks.
- **Fix:** 16 bits of each boot ID are a hash of the kernel's boot ID and time namespace. The site flags backlog with
  another hash as `time_estimated`. The node also flags a negative age.
- **Test:** `TestBacklogFromAnotherBootOfTheHostIsFlagged`, `TestAgeOfABacklogUsesBothClocksOfItsSite`.
- **Rerun:** `reboot-without-rtc-understates-age` passes.
- **Rejected or left:** Flagging at the node whenever the site's wall clock is wrong would hide ages after every restart
  of a process.
- **Cost:** A boot ID has 48 random bits, and one reboot in 65,536 is left to the node's check. Backlog that an earlier
  release spooled gets an unknown age.
