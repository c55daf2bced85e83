# Rows by site are `complete` while another region's readings are missing (fixes20a-4, fixed)

- **Found by** a model tester. Beside a fleet schedule and a cut, a site's row went from 0 to 374 Wh after it was `complete`.
- **Cause.** The fix of core17-7 marked a regional trade's rows only if none was inexact already, and never those of a fleet trade.
- **Fix.** While a regional trade overlaps a fleet schedule, signal or call, every row has at least the status of its trade.
- **Cost.** Some exact rows show as `incomplete` or `estimated` then.
- **Test.** `TestEverySiteOfAFleetTradeIsIncompleteBesideARegionalTrade`.
