# A distant sale in a cut made an order yield to the silent shares

ID: fixes10d-2

- **Found by:** a model tester, after the fix of trading-9. An order of 50 kW imported up to 292 kW for 10 s.
- **Cause:** Any schedule that was accepted in the cut made orders yield, even one that began 2 h later.
- **Fix:** Only a discharge does so that may start before the sites could charge for it and the expired shares.
- **Test:** `TestDistantSaleInACutMakesNoOrderYield`.
- **Cost:** A near sale has that effect whatever its size, and for the earlier sales too.
