# A node that is cut off extends no lease

## The problem

`scenarios/small/overlapping-faults.yaml` failed its tracking check in 3 of 5 runs, for 3.0 to 3.6 s from about 47.6 s.
At 28 s it cuts off a region together with a minority of the voters.

A lease ends 21.7 s after the newest report that a node answered. The leader had moved all of the region's power by
49.7 s, but sites with 1.0 MW ran until 51.1 s. Their histories showed Receipts at 29.0 and 29.4 s. The minority had
answered reports until it noticed the loss of its quorum, and the majority never saw those reports.

A node that keeps its sites while it has no quorum would extend their leases by up to 6 s in this way.

## Options

| Option | Why not |
| --- | --- |
| Answer a report only once a majority has its status | Every Receipt is late. In an ordinary cut, more sites then lack the answer to a report that the leader counts. |
| Send no Receipt while the majority is silent | After 3 s each site drops its connection, so a short loss of the quorum becomes a reconnect storm. |
| **Mark the Receipt as isolated** | Chosen. The site keeps its session, and does not extend its lease. |

A node marks its Receipts while it does not serve, and from 300 ms after it last heard a majority of the voters. That
second condition ends after 2.5 s. Otherwise a node that is overloaded, or reaches only the leader, would send all of its
sites into fallback. A false alarm thus costs at most two extensions, which the next Receipt makes up.

## Result

The scenario passed in 3 of 3 runs, and `TestIsolatedNodeExtendsNoLease` fails without the rule. Reports in the first
400 ms of such a cut still extend a lease, by as much. Controllers of b11ac84 ignore the mark. A node that hears the
voters but cannot send to them marks its Receipts only once it stops serving.
