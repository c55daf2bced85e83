# A goroutine for each connection, or batched reads

## Problem

A node gets 670 reports a second at 4,000 sites, each alone in its socket. With a goroutine for each connection, each report
wakes a thread through the runtime's poller, and the answer wakes another.

## Both built

09db1bf has a reader and a writer goroutine for each connection. 51e92f2 takes sockets out of the runtime's poller after the
handshake. One loop polls them every 10 ms, and reads and writes in parallel batches with raw non-blocking calls.
4,000 sites in 16 processes, 11 orders, three alternating runs on an idle 32-core machine:

| | Center cores | Apply p50 ms | Apply p99 ms | Delivery p99 ms | Largest process MB |
| --- | --- | --- | --- | --- | --- |
| Goroutines | 0.92, 0.87, 0.94 | 13.2, 12.5, 14.3 | 34, 29, 31 | 51, 33, 36 | 149, 147, 147 |
| Batched | 0.48, 0.50, 0.55 | 12.2, 12.8, 13.0 | 23, 24, 25 | 48, 32, 49 | 131, 138, 130 |

## Choice

Batched: 45% less CPU and a 23% lower apply p99. Delivery p99, the worst of 11 orders, did not change. The cost is up to
10 ms on acknowledgements and probe answers, neither of which is on the path of an order, and Linux-only code.

`crypto/tls` needed no change: it keeps a partial record when a read returns a temporary error. Writes cannot be resumed, so a
full send buffer closes the connection. That is also the defence against a site that never reads.

The guess was that socket calls would then dominate. In a profile after the change they were under a quarter of the
samples, and the scheduler and its monitor thread were about 40%: what remains is the cost of waking up at all.
