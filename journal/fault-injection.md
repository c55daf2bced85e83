# Fault injection

## Problem

Faults must be real and outside the protocol code, work without root, and scale to 4,000 processes or 100,000
sites on one machine. They must not distort the latency that the same run measures.

## Network cuts

| Option | Result |
| --- | --- |
| Packet filters or `tc netem` | Reasoned about only. Closest to a real cut, but needs root or user namespaces, which `make test` cannot assume. |
| A fault flag inside the site's connection code | Reasoned about only. No overhead, but the code under test would simulate its own faults, and a cut would not outlast a restart. |
| A TCP forwarder with a port for each (site, node) pair | Reasoned about only. Needs no proxy support, but takes 12,000 listeners at 4,000 sites, and more ports than exist at 100,000. |
| A SOCKS5 relay that identifies clients by username | **Chosen.** One port for each relay. Sites and nodes need only ordinary proxy support. |

A relayed round trip took 63, 68 and 84 µs against 21, 21 and 23 µs direct (`go test -bench . -count 3
./internal/sim/relay`, relay in the same process, on a 32-core machine with other work running). That is small for one
message but not for a fan-out to 4,000. The seed fixes the affected sites before the run starts, churn included, so only
those sites use a relay. The exception is `isolate_minority`, which restricts every site.

A cut holds bytes instead of dropping them. Dropped bytes would break TLS, and the endpoints would then see an error
where a real cut gives silence. Holding is also the harder test, because stale envelopes and reports arrive when the cut
ends. A close is queued like data, and a failed write is ignored, since either would otherwise reveal the other side's state
through the cut. A connection attempt during a cut is retried only once a second, like a SYN, so that the relay does not
make reconnection look faster than it is. Established connections do resume at once, which is faster than TCP's backoff.

## Processes

- `exec.Cmd.Wait` blocks a thread for each child, so 4,000 children would add 4,000 threads. The supervisor polls with
  `waitid(WNOHANG)` instead, and waits only for a child that it has killed.
- Kills and pauses are counted, not flags. With flags, the first of two overlapping faults to end would end both.
- A stale disk is copied under SIGSTOP. A copy of a running Pebble directory can be a state that no crash produces, which
  would test corruption instead of rollback.

## Initial headroom

Headroom is measured from the total floor, which includes a share that exists only after the first allocation. Starting
sites just above their base would make the allocator avoid them, and the share floor would never bind. The runner therefore
allocates first, then steps the true charge, and starts the measured period when the center has seen the new charges.

## Detecting drained backlogs

Sites never stop producing readings, so "drained" needs a cutoff. Following every site's history file would be exact, but
would parse the history twice and would not work across machines (reasoned about only). The runner uses the operator API:
it takes each site's live (boot, sequence) after the faults are undone, and waits until every reading of that boot up to that
sequence is stored. If that wait ends too early, the checker reports lost readings, so the error is never a false pass.

## Ports

The first version probed random ports below the ephemeral range and assumed that collisions were negligible. The first
time that five deployments started together, two chose the same port. A deployment now holds the UDP port of the same
number as a lock, which also covers the time during which a node is killed.

## Making the scenarios exercise what they claim

- **Regional cut.** With regions of 1,200 and 4 x 700 sites, the allocator gives each region 154.5 MWh, not 180 MWh to
  the north. With 1,200, 900, 900, 800 and 200 sites, the smallest region holds 64.9 MWh and each other one 184.4 MWh.
- **Binding floors.** With orders averaging 31 kW a site and 0.2 to 5 kWh of headroom, 1 of 40 sites discharged to its floor
  in 45 s. The steady scenarios now average 50 kW a site, and the small one has at most 1.5 kWh of headroom: 7 of 40.
- **Rebalance weights.** Uniform weights from 0.5 to 1.5 left 7 of 40 shares unchanged in the small fleet. At 4,000 sites they
  changed every share, 3,535 of them by more than 1%. Weights that also follow each site's initial charge changed 3,821
  by more than 1% (one run each).

## Time of each stage

One run each, on a 32-core machine with other work running. The large run had 6 gateways and 50 site processes.

| Stage | 4,000 site processes | 100,000 sites |
| --- | --- | --- |
| Certificates and configuration | 0.6 s | 2.4 s |
| Until the commitment is confirmed | 2.7 s | 22.0 s |
| Convergence and read-back | 8.4 s, of which 6 s is the stability interval | Stopped after 90 s, with 45% of the sites read back |

Read-back at 100,000 sites is an open problem. It ran at about 600 sites a second, with two requests for each site and 64 in
flight, while the sites kept sending 50,000 reports a second on an overloaded machine. It was not profiled. Untried options:
more requests in flight, spread over all voters; or a fleet-wide drain check in the API, so that the sites can be stopped
before the read-back.
