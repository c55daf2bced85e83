# In a cut, a new schedule made a charged fleet import for a moment

ID: fixes10d-1

- **Found by:** a model tester, after the fix for regional sales in a cut.
- **Cause:** Until the next reservation all charge counts as sold, which looked like a lack of charge for the silent shares.
- **Fix:** That decision uses the sold charge of the newest reservation.
- **Test:** `TestOutdatedReservationMakesNoSiteChargeInACut`.
