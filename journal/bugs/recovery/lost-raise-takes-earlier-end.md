# After a restore, a lost raise took the earlier end of another

ID: fixes11-4

- **Found by:** a model tester. It was a regression of the fix that ends a lost raise on time.
- **Symptom:** The floor fell from 18.9 to 2 kWh when a lower raise ended.
- **Cause:** The envelope named the end of the raises that claim energy at rated power. A slow site starts before that.
- **Fix:** The first raise that is due with a target of at least the site's reserve counts too.
- **Test:** `TestLostRaiseOutlastsAShorterOne`.
- **Cost:** In doubt, a recovered reserve stays high for longer.
