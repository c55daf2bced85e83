# A regional trade was 0 Wh and `complete` while another region's readings were missing

ID: core17-7

- **Found by:** a model tester, on real processes.
- **Symptom:** During a cut of the south, an order of the north beside a fleet schedule or call showed 0 of 1,500 Wh, as `complete`.
- **Cause:** Missing readings count as no energy, so the fleet's trade took the north's. Only trades whose scope held a
  missing site were marked.
- **Fix:** Beside a fleet schedule, signal or call, the missing or estimated readings of any site mark the regional trades
  too, and their rows by site. A fleet order takes nothing from them, and marks none.
- **Test:** `TestRegionalTradeIsIncompleteWhileAFleetTradeLacksReadings` failed without the fix.
- **Rerun:** With a schedule and with a call, the order is `incomplete` during the cut, and has 1,498 Wh after it.
- **Cost:** Such a regional trade is marked even if the missing readings turn out not to change it.
