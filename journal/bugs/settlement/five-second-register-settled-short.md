# With an update every 5 s, every trade was settled short as `complete`

ID: clients12-9

- **Found by:** a model tester, on real processes.
- **Symptom:** Orders of 500 Wh were settled at 296 to 342 Wh, without uncertainty.
- **Cause:** A register counted as slow only if it kept its value for over 5 s after the battery ran. The lag also
  restarted at 0 with the reading of an update, which is up to 2 s old by then.
- **Fix:** Two successive readings with power and one value of the register show a lag. The part of the lag that an
  update does not show stays, up to the energy since the previous reading.
- **Test:** `TestRegisterThatLagsBySecondsIsSettledWithoutBias`.
- **Rerun:** The same orders are settled at 473 to 489 Wh, with an uncertainty of about 250 Wh.
- **Cost:** Such sites' rows are `estimated`, and settlement decodes more of their readings, as for a slower register.
