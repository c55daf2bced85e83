# An idle inverter under local control was shown as out of service

- **Found:** By a code review (a model), and confirmed by the test. Under an operator's stop the same inverter was
  `not_at_rest`.
- **Cause:** The site and the center had different lists of the faults that exclude a rest.
- **Fix:** `wire.FaultsWithoutRest` is their union.
- **Test:** `TestIdleInverterUnderLocalControlIsNotOutOfService`.
- **Cost:** Such a site stays `draining` until its inverter is off or back under remote control.
