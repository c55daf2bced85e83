# An order got no allowance for what a nested target lacked

- **Found:** By the `mixed` seed 65.
- **How it showed:** A group lacked most of its charge order inside a region with a sale. The fleet's order had to replace that, but the other regions had no charge allowance, and the region's was idle.
- **Cause:** The division compared the region's target with the reach of all its sites, although no site replaces a group's order under a sale.
- **Fix:** It uses the region's [base](../../nested-trades.md).
- **Test:** `TestFleetOrderGetsTheAllowanceForWhatANestedOrderLacks`.
- **Cost:** None known.
