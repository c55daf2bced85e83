# Checking the history of a large fleet

## Problem

At 100,000 sites, reading the telemetry back took 200 s, and `verify` six minutes and 20 GiB. The runs at 250,000 and
500,000 sites have an operator machine with 8 cores, 32 GiB and a 32 GiB disk. Every site must still be checked.

Under the mixed load a site writes about 2.6 lines a second: 0.9 battery, 0.7 apply, 0.5 reading and 0.5 confirmed. So
500,000 sites write several hundred million lines, and a site may keep at most 64 KB in the checker.

## Options

**Check on the site machines, and upload a digest.** This scales furthest. But the reserve, the splits and tracking ask
every site about instants that only the sum of all sites reveals, so it needs several rounds between machines, and a
second format. The count above showed that one machine suffices up to 500,000 sites, so this was not built.

**One machine, with less work and memory for each site.** This was chosen.

| Decoder | One line, two runs |
| --- | --- |
| `encoding/json` | 4,894; 4,922 ns |
| `go-json-experiment/json` | 1,294; 1,278 ns |
| `bytedance/sonic` | 874; 805 ns |
| `segmentio/encoding` | 781; 938 ns |
| `goccy/go-json` | 675; 495 ns |

Importing the last in package `history` made `zephra-site` 3.3 MB larger, so `verify` passes it in. A fuzz test compares
it with the standard decoder. zstd made the files at most 8% smaller than gzip, so the format stays.

- When a site's file ends, its readings become varint differences, and its meters one error figure. A state takes 80
  bytes instead of 112, and a segment 40 instead of 56. The collector runs at 20% growth.
- Passes over the sites run in parts of 1,024, and large sorts are parallel. Parts are merged in order.
- Tracking needed one pass over all sites for each 100 ms off target. The instants are now listed first, and each site
  answers all of them while it is in the processor's cache.
- An aggregate's staleness is checked against groups of sites with equal faults, not against each site.
- Percentiles come from a binary search over sorted lists, one for each order and part. They are exact.
- The read-back asked two requests of one node for each site. `GET /v1/meter-data` now returns three columns for 100
  sites, and the voters take turns.

## Results

Apart from the decoder, the changes were measured only together, on 4 cores of a busy machine. The larger histories are
copies of a real one of 2,000 sites and 240 s, moved to a second clock. The copies lack their reserve changes, so they
also exercise the listing of violations.

| | Before | After |
| --- | --- | --- |
| 10,000 sites, three alternating runs | 27.9; 32.1; 26.5 s | 10.9; 6.6; 5.3 s |
| Their CPU time | 58; 59; 58 s | 22; 21; 17 s |
| Their peak memory | 1.8; 1.9; 1.7 GB | 0.5 GB each |
| 100,000 sites, one run | | 64 s, 209 s of CPU, 4.4 GB; 2.2 GB of files |
| Read-back of 4,000 sites with 43 readings each, one run | 1.65 s | 0.09 s |

`report.json` was identical, byte for byte, for real histories of 2,000 and 4,000 sites and for that of 10,000.

At 100,000 sites, JSON takes 22% of the CPU, gzip 20%, storing the records 17%, the checks of single sites 10%, garbage
collection 8% and tracking 8%. Memory is the next limit: by extrapolation 22 GB at 500,000 sites.

## Many regions under a signal

For 100,000 sites in 40 regions under a signal for 8 minutes, the checker had no verdict after 12 minutes, and used one core. That history was not kept.
Two runs of 1,000 sites in 40 regions were copied ten times instead. In **regional**, each region has a signal for 240 s. In **mixed**, 30 regions and the fleet have one for 90 s.
The times are of three alternating runs at idle priority, on 32 cores with a load average of 15 to 145. Each row adds one change to those above it.

| Change | Regional, s | Mixed, s |
| --- | --- | --- |
| None | 14.2; 10.5; 11.0 | 10.2; 10.4; 10.7 |
| Scopes, and the spans of each, are judged concurrently. A region below 1,024 sites had been a single part. | 7.8; 8.9; 7.9 | 11.4; 9.0; 7.6 |
| A short excursion gets no excuse, unless a sale or an award reads it. Each region's span had cost a pass over the whole fleet. | 6.0; 8.2; 6.1 | 15.2; 8.9; 7.1 |
| The spans of each target are listed concurrently, and the fleet's steps of power no longer collect the claims of all regions. | 6.1; 7.6; 6.2 | 7.5; 4.5; 4.0 |
| A span reads only the claims of overlapping scopes, and a balance only sales, awards and calls. | 5.9; 6.7; 5.5 | 5.3; 3.9; 3.3 |

With 2,000 sites whose 40 regions are never on target, one run took 36.1 s before and 9.9 s after. The last change alone took it from 31.5 to 8.9 s on two cores.
`report.json` was identical in every run, and for a market load of 15,000 sites that is never on target (50.8 s before, 34.1 s after).

Reading the files now takes about two thirds of the CPU time of the regional history, so a fleet with few scopes gains little. A scope that stays off target still costs
several passes over all sites for each 100 ms. The sweep of the reserve is still serial. Neither 100,000 nor 250,000 sites were timed again.
