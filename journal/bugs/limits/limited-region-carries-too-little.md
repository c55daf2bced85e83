# A region whose discharge is limited carried too little of a purchase

- **Found:** Listed as a known issue without a test. A developer (a model) reproduced it in two forms.
- **How it showed:** A region with an order of 900 kW, limited to 100 kW, carried none of the 200 kW that a fleet purchase lacked. Under a charge limit, a region's
  purchase of 100 kW got no allowance beside a group's order of 900 kW that could not run.
- **Cause:** A correction overestimated the reach of the sites that it did not visit, and took the order's shortfall for carried power. The division of the limit
  netted the whole order against the purchase.
- **Fix:** Both use the true reach ([nested-trades](../../nested-trades.md)).
- **Test:** `TestLimitedRegionCarriesWhatOtherSitesLackOfAPurchase` and `TestUnreachableOrderCancelsNoAllowanceOfAnOuterPurchase`.
- **Cost:** 16 bytes for each site.
