# The last site after a stop of the fleet

## Problem

At 250,000 real sites, the last one rested 13 s after a stop, and the median one after 1 s. The guess was the fan-out of all envelopes at once.

`benchmarks/stop-18000.yaml` under `run-pinned` shows the same on five cores. The median site of every process had its envelope after about 1 s, which is the gateways' sending.
The tail belonged to single site processes, whose machine was saturated. A stopped site creates two files, its marker and its witness. That took about 0.15 ms, three times the
envelope, on 16 threads for each process, and came before the envelopes of the process's other sites.

Real sites share no disk and no core, so **that tail was the simulator's.**

## Choice

In a process of 1,000 sites or more, a simulated battery writes and removes these two files after a random 2 to 12 s, at its next step. Nothing waits for them: the stop is reported
without them, and a controller that restarts without them holds its charge. An inverter's files, and those of maintenance and of allowances, are written at once as before.

The cost is that such a process does not show how a restart in a stop's first 14 s behaves at a real site. Smaller processes do.

## Results

The last site rested after 3.4 to 6.9 s before, in two runs of two stops, and after 1.2 and 1.4 s in one run with the change.

At 250,000 real sites and 6a3138b5, one stop took 0.5 s at the median, and 2.7 s for the last site. Its site machines had six cores, and not three.
