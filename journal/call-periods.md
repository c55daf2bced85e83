# Which call a refuted statement belongs to

## The problem

A silent site counts at its statement, and only its register shows later what it delivered. The comparison of both started anew with each
set of active calls and with each leader. What a site had stated before such a start was then [lost](bugs/calls/second-call-hides-refuted-energy.md), or
[charged to a call that had not yet begun](bugs/calls/checkpoint-holds-error-from-before-the-call.md).

## The rule

A site that leaves its statement stops. So its register refutes the end of its silence first, then the time before, and at most what it had stated there.
Each part goes to the calls that ran in that time. The part before the first call goes to none.

- When the set of calls changes, the leader keeps the old comparison as a `callPeriod`, with only its silent sites. Its corrections name their calls.
- A new leader rebuilds those periods from the calls' starts and the sites' saved statements. A site's stated register comes from its last status or,
  after a restart of all voters, from the checkpoint. That keeps its registers when the calls change: without them, a call got 86%.

| Option | Result |
| --- | --- |
| One comparison for all overlapping calls, with corrections divided by power | A later call gets energy that the first has lacked. While a new leader still did that, the first got as little as 95.6%. |
| A comparison of all sites for each call | Not built. It takes sites times calls in each second. |
| The periods in the checkpoint | Not built. The next checkpoint follows a change of the calls by about a second, and an outage can span such a change. |
| Periods, rebuilt from the saved statements | Chosen |

## Figures

One of three simulated controllers froze under an order of 2.4, 0.6 or -2.4 MW, 1 to 25 s before a call of 100 or 900 kW. Up to two more calls overlapped it.
It returned after 9 to 45 s, and the leader stayed or stopped. `frozenSiteScript` measures each call's true discharge, without the fleet's import.

| Calls of at least 50 s | Count | Under 99% at 8c6a65f9 | Now | Least at 8c6a65f9 | Now | Over 105% at 8c6a65f9 | Now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The leader stays | 486 | 56 | 0 | 81.2% | 100.1% | 145 | 151 |
| It stops 4 or 11 s into the call | 972 | 125 | 0 | 79.9% | 100.0% | 366 | 336 |

## What is left

- No entry holds what the trades delivered in an earlier period. A new leader assumes their power since the checkpoint, or that of its first sample.
- If the calls change in an outage of over 19 s, no sample and no checkpoint covers it. What a site had stated before it then stays uncorrected.
- A call still gets too much where other sites offset a charge that a frozen site does not make, and where it makes up for an import beside a refuted discharge.
