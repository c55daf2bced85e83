# The shortfall of a fleet order was blamed on schedules

ID: console-2

- **Found:** A model tester placed a regional order and a large fleet order, and sold 10 kW a week ahead.
- **Cause:** Power that a regional target withholds from a fleet order counted as withheld for sales, as soon as any
  schedule was open.
- **Fix:** A region with a target offers only that target, and only a schedule that shares sites with the order counts.
- **Tests:** `TestShortfallBesideARegionalOrderIsNotBlamedOnSchedules`.
- **Cost:** None.
