# Bounding request bodies

## Problem

Every request could buffer, copy and decode 32 MiB. With 90 clients repeating a 31 MiB `POST /v1/client-reserves`, the
leader took gigabytes and lost its leadership.

## Method

Three voters with `GOMAXPROCS=2` and one registered site ran on a shared 32-core machine whose load average was between
26 and 265. The clients sent more than 100,000 reserves in each body to the leader, over HTTP/2, for 15 s. Meanwhile 20
orders a second went to the voters in turn. Times end when the order is saved. The first two rows alternated.

| Program | Peak resident MiB | Elections | Failed orders of about 296 | Median order, ms | Slowest order, ms |
| --- | --- | --- | --- | --- | --- |
| 74a05a9 | 12,005; 10,960; 11,456 | 1; 1; 1 | 24; 72; 43 | 191; 226; 222 | 12,803; 6,775; 13,632 |
| With budgets | 457; 451; 444 | 0 | 0 | 4 | 275; 282; 306 |
| The same, without the clients | 44 | 0 | 0 | 4 | 24 |

In two later runs every order above 50 ms fell in the first 1.2 s, when the clients connect. Over HTTP/1.1, where each
refusal costs a new TLS handshake, a tenth of the orders took 50 to 217 ms.

## Options

| Step, each added to the previous | Result | Outcome |
| --- | --- | --- |
| A budget for each size class, reserved before reading | 729 MiB, 10.3 s of leader CPU | Kept |
| Checking the JSON limits before the body is copied or forwarded | 480 MiB, but 14.7 s: refusals got faster, so more bodies were read | Kept |
| Counting the transfer in the delay after a refusal | 451 MiB, 7.2 s | Kept |
| HTTP/2 frames of 16 KiB | 379 to 409 MiB, but 10.3 to 11.3 s, under a higher machine load | Reverted |
| One large body at a time instead of two | No difference in three alternating pairs | Reverted |

A refusal without reading the body made an HTTP/1.1 client see a connection reset in place of the reason. The node now
discards one such body a second. A limit for each route was considered, but the route in question needs large bodies.

## Still open

A well-formed body with exactly 100,000 unknown sites is decided in the log. Under that load the slowest order took
0.57 s, with 1,122 MiB (74a05a9: 10.5 s, 6,641 MiB). Responses have page limits, but no shared budget.
