# An arriving site without a lease cannot be released from a limit

Found by an independent tester (a model). A silent site with an offline part was moved into a limited group. It was held at its
rated power, so the group's order got 0 W. `zephra limits show` advised a release, which was refused with "has no allowance".

`releaseAllowance` refuses a site without a row unless it is retired or departed. An arriving site without a row counts through
`arrivals.ratedPower`, until its part ends after up to 4 hours.

Open. Shown by `tests/cases/arriving-site-release-refused`.
