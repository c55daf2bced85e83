# 199 announced calls kept a small schedule from being admitted

Found by an independent tester (a model). Beside 50 awards and 199 small announced calls, a schedule of 1 kW got a 504 after 10 s. The search for
withheld sales solved the whole plan at least once for each call, in the task that also admits schedules.

One solution now shows which calls fall short. Only those are searched, the nearest first, and within a bound of work.
`TestOnlyTheCallsThatFallShortAreSearched` shows it.

The offers of `position` were slow for other reasons: each failing probe of their search solved one network for every short call. A plan now solves at most 8 of
those, the trial divisions of awards end with the awards, and the search in a large plan stops at a bound of work. With 300 synthetic sites, 50 awards and 199 calls,
on a busy machine, the offers took 23.8 s before and 4.6 s after (one run each).

Cost: such an offer can be up to about 6% too low. If very many calls fall short, a distant one gets its withholding, and the sale its risk, only once it is nearer.
