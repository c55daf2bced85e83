# Retiring a site gave up a met contingency (trading-18, core-9)

**Found.** Two model testers retired a leased site in a fleet without free charge.

**Cause.** `Retire` checked only the commitment.

**Fix.** From cluster version 4 the retirement is refused, and the refusal names the drain. A lower export limit or
efficiency still needs only the commitment, as docs/allocation.md and two tests say. The same check there was tried, and
refused nearly every such change, because a met contingency has no surplus. E3 now names that case.

**Test.** `TestRetirementKeepsAMetContingencyFromVersion4`. Both scripts pass.

**Cost.** A site with a share must nearly always be taken out of service before it is retired.

**A scenario broke.** `partial-losses` retired sites that a met contingency needed, and was refused. The action
`retire_sites` now takes each site out of service first, as an operator must. The test's assertions are unchanged, but
it no longer retires a site that is following an order.
