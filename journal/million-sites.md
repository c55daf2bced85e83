# A million sites under one leader

All figures of clusters are for [synthetic sites](synthetic-sites.md). Those of single functions are from a machine whose load was once to twice its cores.

## Settlement

A leader of 250,000 real sites slowed down after 270 s under an order each second, which runs of 110 s had hidden. A profile of each 15 s of a synthetic run showed
the settlement of the first interval: 95 core-seconds for 100 orders. It bounds each site's energy for each order, and for each bound it searched the
readings back to the register's last change. That is quadratic for a site that has stopped, as most do under pooled dispatch.

| `BenchmarkMeterOrders`, µs for a site and 300 orders | Resting | Active |
| --- | --- | --- |
| Before, three runs | 11,997, 10,514, 9,740 | 1,016, 923, 875 |
| Each reading's neighborhood and bounds are computed once, one run | 3,131 | 744 |
| Also no search after the last running reading, and no sorting of sorted readings | 687, 691, 678 | 608, 597, 593 |

The old and the new code gave the same 450,000 ranges for 1,500 random histories with rests, offsets, slow and coarse registers, resets, islands, gaps and steps back.
