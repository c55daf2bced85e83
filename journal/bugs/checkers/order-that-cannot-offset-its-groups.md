# The check expects the fleet to replace what an order cannot offset

- **Found:** By `awards` seeds 7007 and 8057. The fleet was off its target by what an inner order lacked.
- **Cause:** An order includes the targets inside its scope, so it can lack more than its own power. All of its sites were under an opposite inner target.
  The check passed that lack on to the fleet only up to the order's power.
- **Fix:** It passes on what the order asks of its other sites.
- **Test:** `TestFleetSaleNeedNotReplaceWhatAnOrderCannotOffset`, in which a fleet that replaces the lack, or that lacks more, fails.

With the product of `3bed0989`, both seeds then failed later. In 7007 the other regions did replace the lack, which D4 permits only under an order of the fleet.
So they did in `groups` 12, with 90 MW beside a purchase of 1.5 MW. That seed passes with the later fixes of nested trades, and 7007 was not rerun.
In 8057 the award's reported precision is above the check's range, which is not traced.
