# A request for 100,000 unknown sites is decided in the log

Found by a review (n-z 31). Many of them at once took 1.1 GiB at the leader, and delayed orders by up to 0.57 s. It needs a
token that may change sites.

Not fixed, and no code was tried. Refusing unknown sites before the log would not help against as many known ones. A fix needs
a budget for the large changes in flight, and one for responses. `TestKnownIssueRequestForUnknownSitesReachesTheLog` is
expected to fail.
