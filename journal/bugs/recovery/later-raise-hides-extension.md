# After a restore, next week's raise hid a lost extension

ID: fixes11-1

- **Found by:** a model tester.
- **Symptom:** The floor fell from 21 to 2 kWh an hour early.
- **Cause:** The reported end was compared with that of all saved raises.
- **Fix:** Only the raises that account for the reported reserve count, as in the envelope. A reserve that equals a
  saved target is that raise's only if the ends agree too, which the first fix missed.
- **Tests:** `TestLaterRaiseHidesNoLostExtension`, `TestLostRaiseOutlastsACancelledOneOfTheSameLevel`.
- **Cost:** None.
