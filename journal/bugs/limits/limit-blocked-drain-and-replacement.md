# A limit kept the other sites from replacing a share

**Found.** An independent tester (a model) found it on real processes. Of four sites under a limit that any three could fill, one never finished draining. With one stopped, `commitment_undeliverable` was raised for energy that a call then got.

**Cause.** Draining, stopped and unconnected sites kept their part of the limit's rated power, and the ledger refused any share above the others' parts.

**Fix.** Only sites that can take a share divide the limit. The others count on what the reserves of those leave ([allowance-ranks](../../allowance-ranks.md)).

**Tests.** `TestSitesDrainUnderALimitThatTheOthersCanFill`, `TestOtherSitesOfALimitReplaceTheSharesOfStoppedSites`.

**Cost.** After a resumption the replacements stay, and what exceeds a site's part is shown as undeliverable.
