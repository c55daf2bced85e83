# Minima for the standby report

The utility needs the lowest reserve in each interval. The enforced reserve changes only in log entries. The leased reserve also falls with time,
and depends on site statuses, which are not replicated.

| Option | Finding |
| --- | --- |
| The console's 2 s samples (reasoned) | The allocator can repair a loss between two samples |
| Minima in the replicated state (reasoned) | The ledger expires a site about 7 s after its lease ends, so the leased reserve is overstated |
| Lowest confirmed total minus unleased shares, once a second (reasoned) | Subtracts a region twice in the second in which it expires |
| Every voter records (reasoned) | A restarted follower knows no statuses, and would record a false zero |
| The leader scans all sites after each entry other than dispatch (built) | Chosen. `BenchmarkObserveView` on a loaded machine: 14 to 17 µs at 4,000 sites, 1.3 to 2.3 ms at 100,000 |

The scan holds the replica's lock. If that matters at 100,000 sites, keep a running sum and a heap of lease ends.

A leader that resumes after a pause sees every lease as ended, so it saves observations only after a quorum has confirmed its term.
Each record states the period that it covers, and the report gives the remainder as unobserved. Carrying the last value across an outage
would claim leases that had ended.

In the deployment rehearsal (two of five replicas killed, one of three sites paused), the report gave a leased minimum of 309 kWh. That was also the lowest of 665 polls of
`zephra status`. One further poll showed 0 Wh: a restarted follower answered before it had any site status. Its first reads now wait
for the statuses, at most 2.3 s, while clients use another node.
A first regression test, which polled during the leader-crash scenario, passed without the fix and was dropped. Restarting a follower directly gave 12 wrong first answers in 20 before the fix, and none in 20 after.
