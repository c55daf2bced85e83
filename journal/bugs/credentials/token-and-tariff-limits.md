# Revoked tokens and retired sites used up limits for good

ID: a-m-35

Found by a review (a-m 35). After 1,000 tokens none could be created, and a retired site's tariff could not be deleted.

From cluster version 4, only valid tokens count, and `terms set SITE --tariff ""` accepts a retired site. Deleting such a
tariff at once was rejected, because the site's earnings in open months would vanish without a word.
`TestRevokedTokensLeaveRoomFromVersion4` and `TestTariffOfARetiredSiteCanBeDeletedFromVersion4` show it.

Cost: each revoked token stays in the state, so that its name is not reused.
