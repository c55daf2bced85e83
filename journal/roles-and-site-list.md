# Restricted roles and the site list

## Roles

**Problem.** Only an operator token could trade, and a read-only token showed every client's earnings.

Permissions are one table by operation ID, which denies by default. An argument at each registration would be checked by the
compiler, but would spread the policy over a dozen files; a test over the OpenAPI document gives the same check.

`client` is a role of its own. As `read-only` with an optional list of sites, a script with an empty list would have created
a token for the whole fleet. A client's request bypasses the cache of the fleet's earnings. We expected that sharing it would
show other sites, but a mutant that shares it showed none; it would only evict the fleet's report.
Every role reads the cluster status, because `Client.Connect` and the console need it without a quorum.

## Sorting

**Problem.** Finding the sites that need attention took 80 pages at 4,000 sites.

A page token holds the sort key and the index of the page's first site. An offset would shift with every site that enters or
leaves a filter. The server selects the lowest few pages instead of sorting the fleet, because orders wait for the same lock;
a full sort was not measured. `--all` refuses `--sort`, since charges change between pages.

## Timings

One run of `make timings` at 40,000 sites, on 32 shared cores with a load average of 35 to 65. Median (maximum) of five, in ms.

| Command or page | Time |
| --- | --- |
| `sites list`; with `--sort charge`; with `--condition any` | 113 (139); 108 (120); 87 (108) |
| `audit --search`; `alarms history`; `alarms acknowledge`, once | 103 (117); 41 (55); 45 |
| A client with 1,000 sites: `tokens create`; `sites list`; `earnings` | 86 (191); 55 (57); 94 (161) |
| Sign-in page, the control without API requests (184 on an idle machine) | 404 (559) |
| Sites page, sorted; by condition | 557 (561); 500 (559) |
| Alarms page; audit log page | 479 (1038); 451 (1066) |
| `sites list --all` (377 on an idle machine, before its new columns) | 1468 (2728) |

The last two rows exceed 1 s. This run cannot separate the machine's load from the cost of the changes.
So `ListAllSites` was also timed in one process at 40,000 sites, old and new alternately, as medians of five: 181, 172 and
176 ms before the new fields, and 200, 223 and 183 ms with them.
