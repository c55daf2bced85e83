# A request for 100,000 unknown sites was decided in the log

ID: n-z-31

- **Found by** a review (n-z 31). Many of them at once took 1.1 GiB at the leader, and delayed orders by up to 0.57 s. It
  needs a token that may change sites.
- **Fix.** The leader refuses a raise or a rebalance that lists over 10,000 sites, one of them unknown, before the log. That
  refusal is not final, because another attempt with the same key may follow the site's addition. Shorter lists therefore
  stay with the log.
- **Test.** `TestLargeRequestForUnknownSitesStaysOutOfTheLog` failed without the fix. On real processes, the log decided such
  a raise before, and the API refused it after. Memory and delays were not measured again.
- **Open.** A list of client reserves is decided site by site, and a request for as many known sites must be saved. Both
  still cost every voter their decoding. A node admits two large bodies at a time.
  `TestKnownIssueReservesOfUnknownSitesReachTheLog` is expected to fail.
- **Cost.** One read barrier for such a list.
