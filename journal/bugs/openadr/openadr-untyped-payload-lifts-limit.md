# A payload without a valid type lifted a limit

- **Found:** By an independent tester (a model), on real processes. A modification lacked `type`, and the battery went
  from 40 to 250 kW without an alarm.
- **Cause:** The event counted as valid, and without a limit.
- **Fix:** A missing type, a type in another case, and a described limit without any payload are failures of that
  direction.
- **Test:** `TestModificationWithoutAValidPayloadTypeLiftsNoLimit`.
- **Cost:** A utility that ends a limit by emptying its event, but keeps the descriptor, must delete or cancel the
  event.
