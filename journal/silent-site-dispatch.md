# Dispatch around silent sites

## Problem

A site that is cut off keeps delivering its setpoint for up to 28 s. If only its uplink is cut, it also keeps applying new
setpoints. The leader sees the same silence in both cases, and has to make the fleet's sum match the order.

## Options

All were reasoned about; the last was built and is tested in `round`.

| Option | Result |
| --- | --- |
| Count a silent site as zero | Over-delivery by its whole power until its lease ends: 30% of the order in a regional cut. |
| Count it at its newest saved setpoint | Wrong by the step of the last order if the downlink is cut. |
| Count it at its last acknowledged setpoint | Wrong by the same step if only the uplink is cut. |
| Have sites drop the setpoint after a few seconds of silence | Predictable, but every center outage of that length would take the whole fleet out of its order. |
| Save an envelope equal to the last acknowledged one | If it arrives, the site returns to that state. If not, it almost always never left it. |

The reverted envelope also names the older anchor, so that the lease ends at the same known time in both cases. The
ledger keeps the newest anchor for expiry, so L3 is unaffected. This is why sites acknowledge every envelope at once and
not only changed setpoints: with acknowledgement by the next report, a renewal in the 2 s before a cut would leave the
lease end uncertain by 5 s.

The timeout includes two measured round trips of the site. A fixed timeout below a slow site's round trip would revert
each setpoint just before its acknowledgement arrived, forever.

## Status goes to all voters

Sending status only to the leader saves one or three messages per batch. But a new leader would then know nothing of
sites that went silent before the failover, which are exactly those whose power must be predicted, and it would have
to wait for every node to resend before planning its first order.

## Where "almost always" failed

On 1,000 machines a cut began between a region's applying an order and its acknowledgements. Those sites had left the
acknowledged state and never got the revert, so the fleet was up to 53 MW off for 26 s. A site could revert by itself when
its acknowledgement is not confirmed, at the cost of a third message for each order; that moves the window but cannot close it.
It was not built.
