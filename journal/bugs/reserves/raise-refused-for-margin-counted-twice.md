# A raise was refused for error margins that were counted twice

- **Found by** an independent tester (a model). 6ffff9a9 caused it.
- **How it showed.** A storm raise of one region to 100% was refused, although the other sites could hold the commitment.
- **Cause.** The request subtracted each site's error margin, and the state machine then the raised sites' whole share capacity, which contains it.
- **Fix.** `sumCoveredMargins` leaves those margins out, also for a reserve change and a removal. A further tester found that
  a commitment beside an open raise still counted them twice, and that is fixed too.
- **Test.** `TestRaiseCountsTheErrorMarginOfARaisedSiteOnce`.
