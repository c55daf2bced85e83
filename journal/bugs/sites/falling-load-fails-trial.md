# A falling load failed the meter trial of a saturated battery

ID: clients3-11

- **Found by:** a model tester, on real processes, in a review of earlier fixes.
- **Symptom:** A correct meter was lost every 42 s under a load that fell by 2 kW/s, and the battery stopped at the
  peak.
- **Cause:** [The trial](load-ramp-fails-exact-meter.md) compared both reductions with its first reading, so a
  fall of the load hid them.
- **Fix:** Each stage is judged from its own readings. A last stage returns to the starting power, and a falling load
  adds to that response. Trials of a saturated battery become rarer as they pass.
- **Test:** `TestChangingLoadNeverStopsASaturatedBattery`, with ramps, triangles and squares. 63 of its cases failed
  before.
- **Rerun:** `falling-load-fails-meter-trial` passes.
- **Rejected or left:** At first the last stage let the power grow. A reversed meter showed that growth after the fault,
  which passed for the stop and ended the fault. A load that cancels every stage in turn still stops the battery until
  the meter shows the stop.
- **Cost:** A wrong meter is found one stage later.
