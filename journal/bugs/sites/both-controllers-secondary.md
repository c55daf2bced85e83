# Neither controller of a shared inverter reported the rest of a blackout

ID: fixes13c-2

- **Found by:** a model tester, on real processes. A regression of [an earlier fix](../settlement/takeover-misses-or-repeats-energy.md).
- **Symptom:** The inverter refused writes in a blackout, and was unreachable for 25 s. No site counted its energy from then on.
- **Cause:** After a gap the primary controller assumes a takeover, and a secondary one stays so while writes are refused.
- **Fix:** If its first write after the gap is refused, the controller is primary again, unless the inverter's timer shows a
  write of another primary one.
- **Test:** `TestPrimaryDriverResumesAfterAGapWhileWritesAreRefused` failed without the fix.
- **Left:** If the other took over in the gap, and its last write before the refusals left the timer's old value, one of
  three, both report until writes are accepted. The control points then equal those without a takeover.
  `TestKnownIssueBothDriversReportIfWritesAreRefusedAfterATakeover` shows it. That needs a second fault, so it is rarer than the loss.
