# What each wave of independent tests found after aedc7887

Every tester was a model that had written none of the code, and showed each find on the unchanged programs ([tests/cases](../tests/cases)).
The first three had the code before the fixes of the bug families. The others each attacked a set of fixes for 10 to 30 minutes.

| Part | New finds | Caused by a fix | Fixed, wholly or in part | Open |
| --- | ---: | ---: | ---: | ---: |
| Core, against the promises | 5 | 0 | 5 | 0 |
| Clients and connectors | 9 | 4 | 9 | 0 |
| Operator's tools and the upgrade | 3 | 3 | 1 | 2 |
| Fixes of stops, limits and OpenADR | 5 | 3 | 5 | 0 |
| Fixes of the core | 2 | 2 | 2 | 0 |
| Fixes of allowances, awards and settlement | 8 | 2 | 4 | 4 |
| Fixes of the site, files and OpenADR | 6 | 1 | 6 | 0 |
| Fixes of stalls and calls | 3 | 2 | 3 | 0 |

Every set of fixes caused at least one new bug, and the finds have not thinned out. The worst came from two fixes that were each right alone
([a decoder's limit](bugs/calls/joined-calls-exceed-decoder-limit.md)). No tester has yet attacked the fixes of the last five rows' finds, apart from those of OpenADR
in the fourth.

OpenADR's limits needed three passes. Each found another way in which a payload stops counting as a limit. If a fourth finds more, the rule should
change: a saved step ends only when the utility deletes its event or states a valid new value.

## After the speed work (8c6a65f9)

| Part | New finds | Caused by a fix | Fixed, wholly or in part | Open |
| --- | ---: | ---: | ---: | ---: |
| Core, against the promises, up to 21,000 sites | 1 | 1 | 1 | 0 |
| Clients and connectors | 9 | 0 | 9 | 0 |
| Operator's tools | 5 | 1 | 5 | 0 |
| Fixes of inverters and recoveries | 5 | 4 | 5 | 0 |
| Fixes of calls, trades and cuts | 4 | 4 | 4 | 0 |
| Second fixes of inverters | 3 | 1 | 1 | 2 |

The worst finds came from a SunSpec battery's measurement error, which no simulated battery had. Each of the two passes over the rest level exposed the next
kind of inexact charge. The rule that the center counts the reading less the rest level is now [the open part](bugs/sites/inexact-charge-shortens-a-discharge.md).
