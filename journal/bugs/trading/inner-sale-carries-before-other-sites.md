# A scope with a carried sale took an opposite trade before the other sites

- **Found:** By a developer (a model), with the reference model of [nested-trades](../../nested-trades.md).
- **How it showed:** A group carried its region's sale. A fleet purchase then cancelled that power although other sites were free, so the region was off its target.
- **Cause:** `prepareChildren` runs before all tiers, and called `returnChildren` like any tier.
- **Fix:** It moves only the sites that must prepare.
- **Test:** `TestInnerScopesCarryNothingThatOtherSitesCanDeliver`.
- **Cost:** None known.
