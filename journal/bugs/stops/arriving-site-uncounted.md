# A limit omitted a site with a pending move into its scope

Found by a code review (a model). The limit was `enforced`, while a stop of that group covered the site.

Limits knew only the present group. The site now counts in both, and both bound a raise of its allowance. Shown by
`TestLimitCountsAnArrivingSite`.

Cost: the other sites give way from the request on, and not from the move.
