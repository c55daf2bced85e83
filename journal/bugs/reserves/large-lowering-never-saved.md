# A lowering of 40,000 reserves was never saved

**Found.** An independent tester (a model) ran `reserve set --region` for 75,000 of 250,000 real sites. It always ended as `outcome unknown`,
with the reason `busy with other request bodies`.

**Cause.** One verdict needed every lowered site to be recent or failed, and lost reports always left some in between. The client's
hedged attempts then filled the leader's two slots for large bodies, and the last refusal hid the true one.

**Fix.** The leader [probes the lowered sites](../../lowering-evidence.md#lowering-tens-of-thousands-of-reserves), and after 5 s saves the change for those
that answered. Each site's evidence is as before. A hedged attempt of a large request waits for the earlier one without a reservation.

**Test.** `TestLargeLoweringIsSavedForAllSitesThatAnswer`, `TestHedgedLargeRequestWaitsForTheEarlierAttemptAndKeepsItsReason`.

**Cost.** About two probes for each lowered site, and a new field in the status batch. A gateway of aedc7887 ignores that field, so during an upgrade a few
percent of its sites can be refused as `no_contact`. So can the sites of a node that is late by seconds, where the whole request was `overloaded`.
