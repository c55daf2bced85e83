# An arriving site without a lease cannot be released from a limit

Found by an independent tester (a model). A silent site with an offline part was moved into a limited group. It was held at its
rated power, so the group's order got 0 W. `zephra limits show` advised a release, which was refused with "has no allowance".

`releaseAllowance` refuses a site without a row unless it is retired or departed. An arriving site without a row counts through
`arrivals.ratedPower`, until its part ends after up to 4 hours.

**Fix.** A release now ends that count, until the site renews its lease or is moved again. It needs another release once its move ends.

**Test.** `TestReleasedArrivingSiteCountsAgainOnlyWithALease` failed without the fix, as did `tests/cases/arriving-site-release-refused`.
