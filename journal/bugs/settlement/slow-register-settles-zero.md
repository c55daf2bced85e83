# With slow registers, a delivered call was settled at 0 Wh

ID: clients9-2

- **Found by:** a model tester, with an inverter that updates its registers once a minute.
- **Symptom:** The row was `complete`, and `standby_call_missed` rose.
- **Cause:** Settlement took a stale register as current, so the energy fell after the trade.
- **Fix:** If a register keeps its value for over 5 s of power, settlement moves each update's energy to the time of the
  measured power, and the row is `estimated`. The estimate never exceeds an update that has arrived.
- **Rejected:** Estimating the register at the site would also correct the 5-minute totals, but a reboot would lose the
  estimate and count the next update twice. Totals and earnings therefore keep an update in the interval of its reading.
- **Tests:** `TestSlowRegisterIsSettledAtTheTimeOfItsPower`, `TestReportedPowerAddsNothingToTheUpdateOfASlowRegister`.
- **Rerun:** The tester's script and its control pass.
- **Cost:** Settlement scans each site's loaded readings again, and decodes up to 46 minutes of them in place of 6 at a slow one.
