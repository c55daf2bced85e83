# Events at a silent site keep the fleet off its order (open)

- **Found by** [the delivery tests](../site-statements.md) and [runs on real processes](../quorum-return.md).
- **Cause.** The center receives the same messages whether or not the event has happened, so each count is wrong in one
  of the two cases. It counts the commoner one, a plain cut.

| Event | Off the order | Test that is expected to fail |
| --- | --- | --- |
| A controller freezes, or restarts in a cut | 19 s, 16 s | `TestKnownIssueControllerThatStopsUnseenCountsAsRunning` |
| A raised floor passes an uplink cut | 32 s | `TestKnownIssueRechargeBehindAnUplinkCutIsNotOffset` |
| Sites are cut off while all voters restart | Up to 5 s | `TestKnownIssueSitesThatAreCutOffDuringARestartOfAllVotersAreMiscounted` |

- **Considered.** Saving every status would end the last case, at 2,000 records a second in the control log.
- **Not reproduced** in the simulation: a downlink cut 0.3 s after an order, for sites without datagrams (at most 0.6 s off
  in 6 runs), and a gateway that freezes 10 to 100 ms after a step (at most 2 s in 40 runs).
