# The callable reserve counted a limit at its mean

- **Found by** `mixed` seeds 104 and 112, without a fault. Not run on real processes.
- **How it showed.** A call of constant power for less than the callable reserve got 22% of its energy, because a step of the fleet's limit was zero for its first 45 s.
  After a cut, the figure also counted on the allowances of the silent sites until their leases expired.
- **Cause.** The status took the ledger's `MaxDeliverable`, which is the energy that can pass at any power, and which knows silence only from an expiry.
- **Fix.** `SumUncallableReserve` divides each limit's lowest value within the call duration, with its guards, and counts a silent site as held at once. No saved state changes.
- **Rejected.** The lowest value in the ledger too. No share is raised above `MaxDeliverable`, so five minutes at zero would block a refill for the 4 hours before them,
  and a fleet with such a step every few hours would hold no reserve. That was reasoned, and not built. The standby report and `commitment_undeliverable` so keep the mean.
- **Tests.** `TestCallableReserveCountsTheLowestStepWithinTheCallDuration`, `TestCallableReserveLeavesOutTheAllowancesOfSilentSitesBeforeTheirExpiry`.
- **Cost.** The figure errs low where other scopes could cover one scope's low step. A status takes two more passes over the limited sites, which were not timed.
