# Open: an order and its replacement add up in a token's power

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. A group's order of 70 kW and its announced replacement
  of 60 kW counted as 130 kW, which cancelled a running order around them. aedc7887 does not have it.
- **Cause:** `listOrderExtremes` sums the orders of one inner scope, although they never run together.
- **Test:** `tests/cases/successive-inner-orders-cancel-order/cmd.sh`. The bug is open.
