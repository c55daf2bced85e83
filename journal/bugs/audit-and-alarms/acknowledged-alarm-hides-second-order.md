# An acknowledged `order_missed` hid the miss of another group

- **Found:** By an independent tester (a model), on real processes. A second group of the region lacked 150 of 400 kW,
  and nobody was paged.
- **Cause:** The alarm's scope held only regions.
- **Fix:** The scopes of the missed targets are its subjects. Order IDs would raise it again for each replacement of a
  missed order.
- **Test:** `TestAcknowledgementHidesNoFurtherLimitOrTarget`.
- **Cost:** None.
