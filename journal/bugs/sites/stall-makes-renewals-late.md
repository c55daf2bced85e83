# One stall of 4 s made renewals late

Found by an independent tester (a model) at 250,000 real sites, where up to 2,474 renewals came after 9.5 s or more.

Renewals were up to 6 s apart, because a cycle of 4.8 s waited for Receipts. After a stall they also waited for Reports that the node's socket had dropped.
A large fleet is now renewed with every second Receipt, and a node that has stalled sends its renewals at once. See [the options](../../renewal-slack.md).

`TestStallOfFiveSecondsMakesNoRenewalLate` and `TestRenewalWaitsForNoReportAfterAStall` show it. It costs 26% more renewals above 8,192 sites.
