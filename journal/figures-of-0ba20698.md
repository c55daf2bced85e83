# 0ba20698 against aedc7887 at 4,000 sites

The work on large fleets must make nothing slower at 4,000 sites. [Performance](../docs/performance.md) has the method and the main figures. There was no time for
alternating runs, so both builds ran at once, and swapped their cores for the second seed. The virtual CPUs waited 37, 61 and 33 s for the host.

These are all runs, with the seeds 7301, 7304 and 7307. Settling is p50/p99/maximum in ms. None had a violation.

| Load | Build | Settling | Center cores | Peak memory, MB |
| --- | --- | --- | --- | --- |
| Random orders | 0ba20698 | 184/781/785, 182/464/629, 176/457/640 | 0.78, 0.76, 0.77 | 481, 474, 464 |
| | aedc7887 | 181/523/578, 184/628/679, 172/424/481 | 0.79, 0.79, 0.77 | 553, 550, 574 |
| Market | 0ba20698 | 99/1884/1982, 104/1688/1991, 105/1763/3763 | 1.37, 1.38, 1.39 | 844, 795, 831 |
| | aedc7887 | 105/1973/2157, 107/1825/3825, 105/1641/1939 | 1.36, 1.36, 1.37 | 965, 924, 938 |
| Three failures | 0ba20698 | 233/1407/1742, 365/18435/18540, 240/1319/1366 | 1.34, 1.36, 1.35 | 627, 624, 626 |
| | aedc7887 | 269/2638/2777, 259/2138/2224, 245/1395/1470 | 1.33, 1.32, 1.35 | 702, 706, 699 |
| Flapping region | 0ba20698 | 163/1355/1364, 163/1870/2748, 152/2002/2154 | 0.75, 0.71, 0.72 | 486, 468, 476 |
| | aedc7887 | 165/1437/1446, 159/1828/2685, 158/2216/2368 | 0.76, 0.74, 0.72 | 540, 554, 582 |
| Frozen leader | 0ba20698 | 474/496/496, 483/522/522, 469/471/471 | 0.97, 0.96, 0.97 | 584, 604, 595 |
| | aedc7887 | 441/474/474, 415/481/481, 439/471/471 | 0.92, 0.94, 0.93 | 661, 669, 684 |
| Regulation | 0ba20698 | 110/134/134, 109/146/146, 109/138/138 | 0.41, 0.44, 0.42 | 439, 462, 459 |
| | aedc7887 | 110/139/139, 110/142/142, 111/151/151 | 0.46, 0.48, 0.46 | 565, 548, 588 |

## What is slower

No cause was found for any of these.

- Through a frozen leader, the median order takes 30 to 68 ms longer in all three pairs, and the center 2 to 5% more CPU time.
- The slowest random order is slower in two of three pairs.
- One run of the three failures has a p99 of 18.4 s.

That seed, 7304, then ran six more times for each build, six runs at once on 5 cores each. None had a violation.

| Build | Settling p99, s | Time of the crash and the cut, s |
| --- | --- | --- |
| 0ba20698 | 17.7, 21.6, 1.4, 2.4, 1.7, 1.5 | 8.30, 8.28, 8.22, 8.16, 8.98, 8.19 |
| aedc7887 | 1.5, 2.0, 1.7, 1.9, 1.5, 2.2 | 8.16, 8.14, 8.16, 8.28, 8.25, 8.17 |

That makes 3 of 7 runs against none of 7. An order is sent at about 8.27 s, and both slow runs had their cut 10 to 30 ms later. Their first excuses were `unknown_outcome`
and, in one, `receipt_in_transit`, and the error ended about when the cut sites' leases did. The guess is that the new leader counts those sites at a wrong setpoint
until then. The release had one cut at that time and settled, so a regression is likely but not proven. To confirm it, fix the cut at 8.28 s for both builds.
[That showed no regression](bugs/dispatch/crash-and-cut-after-a-step.md), but three older causes.
