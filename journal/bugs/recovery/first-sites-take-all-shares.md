# The first sites after a restore took the shares of the others (K31)

- **Found by** `TestSilentSiteMovesAfterItsLeaseAndGroupsSurviveARestore`, which failed about once in 50 runs: a group of one site did not discharge
  for its order. In 34 of 40 instrumented runs the restore had raised that site's share, mostly from 61 to about 329 kWh.
- **Cause.** For one lease period after an outage, the allocator takes an expired site to enforce its confirmed share. A restore sets every confirmed share to
  zero. The first sites to return therefore covered the whole commitment, and no share is lowered before `commitment set`.
- **Fix.** In that period, a site that has acknowledged nothing since the restore is taken to enforce its saved grant (`getAwaitedShare`). This only
  delays new grants. The enforced reserve still counts nothing unconfirmed, and a site that stays away is replaced after 30 s.
- **A wrong turn.** The real-time test had been changed to order a charge. It orders the discharge again.
- **Tests.** `TestFirstSitesAfterARestoreKeepTheirShares` and `TestSitesThatStayAwayAfterARestoreAreReplaced`.
- **Cost.** A site that a restore never hears from again is replaced up to 30 s later.
