# Setpoints in the log, or derived on each replica

## Problem

An order changes every site's setpoint. The entry can list them, at about 4 bytes a site, or hold only the order and let
each replica run the split.

## Both built

Deriving needs the split's inputs in replicated state. Commit db72829 logs the power ranges that changed since the last
order, and splits in `Apply`. Its parent e423807 logs setpoints. 16,000 sites in 32 processes, 13 orders, three alternating
runs on an idle 32-core machine:

| | Apply p50 ms | Apply p99 ms | Delivery p99 ms | Center cores | Largest data directory MB |
| --- | --- | --- | --- | --- | --- |
| Logged | 42, 35, 37 | 129, 86, 94 | 107, 81, 84 | 1.90, 1.74, 1.75 | 15.7, 15.5, 15.8 |
| Derived | 36, 32, 38 | 108, 83, 97 | 82, 79, 94 | 1.73, 1.59, 1.85 | 15.3, 15.3, 15.2 |

## Choice

Logged. The difference is inside the spread of the runs, even though this load favours deriving: few batteries were near a
floor, so few inputs changed. A 64 KB entry takes under 1 ms to sync, and the fan-out takes tens.

Deriving also has costs that no timing shows. The splitter becomes part of the state machine, so any change to it needs a
format version and identical results on all replicas during an upgrade. Opportunity costs would have to be logged too.

Deriving would win where bandwidth between replicas is low: 400 KB for 100,000 sites takes 32 ms per follower at 100 Mbit/s.
That case was not measured.
