# How the benchmarks measure

The figures are in [docs/performance.md](../docs/performance.md).

## Start-up handshakes

Sites open their standby connections for about 5 s after start-up at 4,000 sites, and 20 s at 16,000. The peers' figures exclude handshakes.

| Option | Outcome |
| --- | --- |
| Disable standby connections | Reasoned only. It would not measure the default. |
| Start the orders later | Reasoned only. CPU would still include the handshakes. |
| A `warm_up` field | Chosen. No run without it was compared, so its effect is unknown. CPU at 16,000 sites is only 13% below its target. |

`baseline` has no standby connections and runs without a warm-up. Its apply p50 equals today's: the gains are in the tail and in CPU.

## Fifty clients

The load used one HTTP/2 client. `load.reads.clients` gives each client its own connections. The loop stays open, because a closed loop
sends fewer requests during a stall and so hides it. At 200 reads a second few reads overlap, so `reads.yaml` sends 5,000, for which the center used 5.7 and 7.4 cores.

## Failures and open questions

- A first series of fault runs, three of each, was lost to a syntax error in the filter that printed the reports. The repeat fell on a
  contended host, and has only two runs of `reads` and `leader-silence`. Test the reporting on a one-second scenario first.
- Read p99 under churn ranged from 12 to 106 ms on one commit. The best run was in the least contended round, but the worst was not in
  the most contended one. No profile was taken, so a cause inside the center is not excluded.
- Worst apply with a silent leader is 1.8 s, with a p99 of 1.7 s in the window of the pause. [At 22acd5a](site-standby.md) it was 0.85 s for a pause.
  That window now includes the order at the silent cut, so the two faults are not separated. A cut node hands its sites over only after 1.5 s, which would explain it.
- In `replica-kill` the worst delivery followed the leader's kill in one run (231 ms). In the other two it was in the overlapping windows of
  the restart and the follower's kill (434 and 312 ms, against 183 and 129 ms). No gain over `baseline` (394 ms, one run) is shown.
- In `site-cut`, 313 of 610 orders were infeasible. [The causes](contingency-charging.md) were found later.
- The gain of ccbe629 alone was not measured.

## Reads on an idle machine

To separate host contention from a cause in the center, `churn` and `reads` ran three more times each on an idle machine, with no
change to the product. Every run met its targets, with a read p99 of 9 to 17 ms. docs/performance.md lists both sets.
