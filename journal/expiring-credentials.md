# Expiring credentials

## The problem

A site that could not write its certificate showed nothing until it was offline. The authority expired without an alarm, and
API tokens never expired.

## The decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who notices a site's failed renewal? | The node sees the certificate only at a handshake, and a connection can outlast a renewal by months. An expiry in each status costs about 6 bytes every 2 s. | The site sets one bit of its faults, which costs nothing while it is clear. A site of a6bdb883 does not. |
| When? | At the first failure, each outage of the center would alarm the sites that are due. | A week after the renewal is due, which leaves 236 days. |
| A token's end | A time needs the client's clock, and a repeated request must be the same change. | A lifetime, which the entry adds to calendar time. |
| The notice for a token | With a fixed 14 days, every short token is an alarm from its creation. | A tenth of the lifetime, up to 14 days. |
| The last operator token | Requiring one that never expires defeats the purpose. | An expired one does not count, and `node.yaml` remains the way back. |

A node's own certificate has a metric and a Prometheus rule, but no alarm, because only the leader saves alarms.
The authority can be [replaced on a running fleet](authority-replacement.md).
