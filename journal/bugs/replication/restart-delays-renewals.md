# Sites in contact fell back after a restart of all voters

- **Found by** an independent tester (a model). All voters started again after 17.5 s. Every site had a session a second
  later, but the first renewals came after 22.3 s, and half of the sites entered fallback.
- **Cause.** A replay dates every anchor at the restart. That is the safe side for an expiry, but the next renewal was
  timed from it too.
- **Fix.** A renewal is also due once a site reports less than 10 s of its newest saved lease.
- **Test.** `TestRestartedCenterRenewsLeasesThatAreAboutToEnd`.
- **Cost.** After such an outage those sites are renewed at once, as after a pause, and not in slices.
