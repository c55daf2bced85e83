# Some seeds of the simulation still miss a target (open)

- **Found by** [large runs of the `minute` profile](../tracking-seeds.md#still-open): 191 of 100,000 seeds at cd3dfde.
- **Measured** on the seeds 100,000 to 109,999. Seeds drift with each change, so a row does not show the gain of one fix.

| Commit | Failed | Of those, a safety rule |
| --- | --- | --- |
| 14a7bd13, with the first changes to replication | 30 | 8 |
| 7f2bda39 | 12 | 0 |

- **Fixed.** [A call's energy across leaders](n-z-3-call-energy-across-leaders.md),
  [a suspension after a call](seed-271-suspension-outlasts-call.md), and two safety bugs of the deferral of floors:
  [shares](seed-102089-share-counted-under-deferral.md) and [releases](seed-107211-call-releases-guard-bands.md).
- **Open.** These causes were read from traces between those commits. Several other seeds were not traced.

| Cause | Seeds | Whose error |
| --- | --- | --- |
| A meter resets, or another call ends, around an outage, and a call runs on | 101641, 107815, 104057 | The center's |
| Receipts are lost on a slow link, and a lease ends 4 to 6 s before its statement | 104452, 107162 | No center can see it |
| A recharge makes the fleet import during a call. The center makes up that net energy, and the check counts it as zero | 100167, 126033 | Probably the check's |
| Delayed heartbeats of a dead leader postpone an election beyond the 10 s that the check allows after a fault | 111119, 112229 | The check's |

- **Test.** `TestKnownIssueCallRunsOnAfterMetersResetInAnOutage` shows the first row. The check was not changed for the
  last two.
