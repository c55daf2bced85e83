# Open: the stream omits the cancellation of an offsetting order

- **Found:** By an independent tester (a model), on real processes at `255aa4f9`. A signal cancelled a trader's running order, and that
  trader's stream had no event. aedc7887 cancels no such order.
- **Cause:** `cancelOffsettingOrders` adds its result only to the audit log.
- **Test:** `tests/cases/stream-omits-cancelled-offsetting-order/cmd.sh`. The bug is open.
