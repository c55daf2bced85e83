# Events at a silent site keep the fleet off its order (open)

ID: n-z-9

- **Found by** [the delivery tests](../../site-statements.md) and [runs on real processes](../../quorum-return.md).
- **Cause.** The center receives the same messages whether or not the event has happened, so each count is wrong in one
  of the two cases. It counts the commoner one, a plain cut.

| Event | Off the order | Test that is expected to fail |
| --- | --- | --- |
| A controller freezes, or restarts in a cut | 19 s, 16 s | `TestKnownIssueControllerThatStopsUnseenCountsAsRunning` |
| A raised floor passes an uplink cut | 32 s | `TestKnownIssueRechargeBehindAnUplinkCutIsNotOffset` |

- **No design is right for the raise.** Take two runs in which the cut starts as the raise is sent: one loses the uplink,
  and one both directions. The center and the other sites receive the same messages, so they deliver the same power. The
  cut-off sites recharge only in the first, so one run misses the order by that recharge. They could agree only if a site
  delayed its recharge for a confirmation. That puts an order above a floor, and the confirmation can be lost in turn.
- **Not reproduced** in the simulation: a downlink cut 0.3 s after an order, for sites without datagrams (at most 0.6 s off
  in 6 runs), and a gateway that freezes 10 to 100 ms after a step (at most 2 s in 40 runs).
