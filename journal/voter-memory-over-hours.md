# A voter's memory over hours

## The problem

A voter of 400 sites still grew by 1 MB a minute after 44 minutes. That could have been a leak.

## The runs

Both ran 400 sites at 2ef8ece0, with a heap profile of each voter every 5 minutes. The figures are the live heap after a collection.

| Load, each second | Minute 5 | 35 | 55 | 70 | 90 | 120 |
| --- | --- | --- | --- | --- | --- | --- |
| 2 orders, 2 reserve changes, 10 reads | 27 to 30 MB | 74 to 82 | 85 to 96 | 107 to 115 | 118 to 122 | 112 to 131 |
| 4 orders, 60 reserve changes, 10 reads | 82 to 86 MB | 185 to 198 | 196 to 210 | 191 to 209 | | |

The first run alone could not show a plateau. The state keeps 100,000 results for idempotency keys, which takes 7 hours at
its rate. The second fills them in 26 minutes, and then stayed level for 35 minutes, apart from peaks of up to 333 MB that
were gone at the next sample. Its resident memory varied from 410 to 610 MB. Goroutines were constant.

## What grows

| Part | Bound |
| --- | --- |
| Results, in the state and in its copy for reads | 100,000, about 100 MB |
| Raft entries, and the placeholders of those on disk | 32 MiB of each log before its checkpoint |
| Closed orders | 10,000 |
| The telemetry store's cache | 32 MiB |

So no leak was found. The runs were on a busy machine, without tariffs, and before pooled dispatch and the energy plan.
