# Open: a floor's recharge counts as a trade's imbalance

A simulation of the market found it: a sold charge of 11.6 MW was settled at 79 MW.

**Cause.** A trade gets the net energy of its scope, and no reading says which part of its power a floor forced.

**Fix.** None. Two designs were examined, and neither was built. Leaving flagged readings out, as for an island, is
wrong in the usual case: other sites offset the recharge, and the trade would be credited with their extra discharge.
Removing only the part that was not offset needs a new flag from the sites, a second register in the meter curves and
the rows by site, and a report for energy that then belongs to no trade.

**Test.** `TestKnownIssueRechargeOfAFloorCountsForATrade` is expected to fail.

**Cost.** None.
