# An order is not shown as missed in a cut of a downlink

- **Found:** By an independent tester (a model), on real processes. The [dispatch was fixed](downlink-cut-counts-lost-envelopes.md), but if the other sites could not
  make up for the cut, `missed` stayed false for about 20 s.
- **Cause:** A silent site's range spans each setpoint that it may have received, and `missed` needed the whole range to exclude the target.
- **Fix:** If a site's last report lacks an echo that was due, `missed` leaves its later setpoints out. The range keeps them, because it must contain the true power.
- **Test:** `TestOrderIsMissedIfOnlyLostEnvelopesCouldDeliverIt`.
- **Cost:** If that downlink returns just as the site's reports end, `missed` can be true for an order that is delivered, until that lease ends. The alarm `order_missed` still uses the whole range.
