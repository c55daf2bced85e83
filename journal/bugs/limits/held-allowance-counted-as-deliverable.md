# The callable reserve ignored what held sites keep of a limit

**Found.** An independent tester (a model) found it on real processes. With 250 of 300 kW at a cut-off site, 3.0 kWh were shown as callable, and a call got 0.91 kWh. A retired site had the same effect without a fault.

**Cause.** `MaxDeliverable` divided the whole limit by rated power.

**Fix.** `allowance.Sharing` subtracts what sites without a lease, or with an overdue confirmation, keep ([allowance-ranks](../../allowance-ranks.md)). It needs cluster version 7.

**Tests.** `TestDeliverableReserveLeavesOutTheAllowancesOfSilentSites`, `TestDeliverableReserveLeavesOutTheAllowanceOfARetiredSite`.

**Cost.** Each voter reviews the limited sites once a second, or each 100 µs for each site and limit if that is longer. In the ledger, a silent site counts as held from its lease's expiry. The status [does not wait for that](callable-reserve-counts-mean-of-limit.md).
