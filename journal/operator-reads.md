# Site lists and aggregates without indexes

## Problem

Operators search and page through 100,000 sites, and every sum must state its oldest input and coverage (T4).
Reachability and staleness change with time alone, without any log entry.

## Options

| Option | Evidence | Result |
| --- | --- | --- |
| One pass over the flat arrays for each request | Built. At 100,000 sites: page 4.6 to 4.8 ms, search 7.2 to 7.5 ms, fleet status 7.1 to 8.0 ms | Chosen |
| Sums and a sorted index maintained on each update | Reasoned only | Adds work to every site report, and needs timers to remove silent sites |
| A summary cached for each round | Reasoned only | A read after a saved change could miss it, so reads would not be linearizable |

The pass holds the replica's read lock, so at 100,000 sites a status request can delay a log entry by several
milliseconds. Its effect on order latency has not been measured. JSON is encoded after the lock is released.

The page token is a site index. Indexes are never reused, so paging neither repeats nor skips a site when others are
added or retired, or when another node serves the next page. The cost: sites are listed in the order of addition, not by name.

## What a sum includes

Charge and power are summed over reachable sites only. With silent sites included, one site that has been off for a week
would set the staleness of the whole fleet, and its last power would count as delivered. A cut-off site does
keep its setpoint until its lease ends, so an order shows that power separately, as `unconfirmed_w`.

## Known gaps

A stored reading can be older than every running process, so no monotonic clock spans its age. Its staleness comes from
wall clocks. Only live readings have the strict bound. The telemetry store keeps no site count for each 5-minute interval,
so fleet energy states the present contact coverage instead.

The first version showed the plain difference of wall times for a stored reading. The history checker found that it
understated the age of backlog readings by 1 to 5 ms, because the site's drifting clock measures the time in the spool.
The staleness now includes the 1% drift bound.

## Cost at 100,000 sites

`go test ./internal/center/api -run '^$' -bench . -count 3`, on a shared 32-core AMD EPYC machine. Each figure is the range of three
means for one Go client over loopback TLS. They cover the API and the state machine, without replication or dispatch.

| Request | Time |
| --- | --- |
| Show a site | 0.37 to 0.47 ms |
| List a page of 100 sites | 4.6 to 4.8 ms |
| Search sites | 7.2 to 7.5 ms |
| Fleet status | 7.1 to 8.0 ms |
| Place an order at the leader | 0.72 to 0.80 ms |
| Place an order through a follower | 1.2 ms |
| Add all 100,000 sites | 1.4 to 1.9 s |
