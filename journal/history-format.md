# What a battery and a site record

## Problem

The checker must know every battery's charge at every instant, including while its controller is dead. The records are
written on the order path, by processes that are killed at arbitrary instructions.

## Options

| Option | Result |
| --- | --- |
| Periodic samples of charge | Reasoned only. It misses a deficit between samples, and nobody samples a killed process. The test "deficit between two readings" is that case. |
| Commands only, with the physics repeated in the checker | Reasoned only. Smallest records, but the efficiency and self-discharge model would exist twice. |
| State and trajectory at each command | Chosen. The last record before SIGKILL already describes the run to the command timeout. |

Each battery record repeats the charge that its predecessor implies. The checker compares the two, so a missing record
is an error and not a silently wrong trajectory.

A buffered writer would lose exactly the records before a kill, so each record is one `write`. With `encoding/json` that
measured 1.7 µs and 2 allocations. An order costs a site two records, so a custom encoder was not worth writing.

A site does not record its own lease end. It records the anchor's sequence number, and the checker takes the anchor's
true time from the reading's record. A wrong site clock or a wrong lease formula therefore cannot hide itself.

A fault has four times, not two. Cutting 1,200 sites is not instantaneous, and with two times the checker would have
to be either unsound at the start or unsound at the end.

## Not done

Each file names its clock, but nothing relates different clocks yet. The checker refuses such a history.
