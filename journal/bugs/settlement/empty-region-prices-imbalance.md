# An empty region priced an undelivered trade

ID: trading-13

- **Found:** A model tester imported a site that never connected.
- **Cause:** With nothing metered, each region got an equal part of the request.
- **Fix:** Such a line stores each region's rated power, and is priced in that proportion.
- **Tests:** `TestRegionWithoutBatteriesDoesNotPriceAnUndeliveredTrade`.
- **Rerun:** The reproduction `empty-region-prices-imbalance` passes on real processes.
- **Cost:** A new field of the line.
