# Three leads beside the deferral of pending floors

ID: lead-core3

A model tester listed these without a reproduction.

- **The count of closed calls jumps after a recovery (fixed).** The leader then counted the unused release of old calls
  again, which let the contingency outrank orders for 10 s. The entry that ends a call now adds its unused release to the
  state, so nothing depends on that count (core6-2).
- **An order discharged sites below a pending reserve**, once, in the 10 s for which a deferral outlasts an ended call.
  By reading, it can take what the shares do not take back, and never the confirmed reserve. Not run, and not changed.
- **A lower export limit is not checked against a pending call duration.** By reading, that duration then stays pending,
  because it becomes active only if the commitment is covered. Not run, and not changed.
