# 199 announced calls kept a small schedule from being admitted

Found by an independent tester (a model). Beside 50 awards and 199 small announced calls, a schedule of 1 kW got a 504 after 10 s. The search for
withheld sales solved the whole plan at least once for each call, in the task that also admits schedules.

One solution now shows which calls fall short. Only those are searched, the nearest first, and within a bound of work.
`TestOnlyTheCallsThatFallShortAreSearched` shows it.

Cost: if very many calls fall short, a distant one gets its withholding, and the sale its risk, only once it is nearer.
