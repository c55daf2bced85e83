# A convention in unknown words was ignored

ID: fixes7a

- **Found by:** model testers, on real processes.
- **Symptom:** `MW (buy-sell)` sold a purchase, and `Times are period ending - 11 January` sold an hour late. The zone in
  `Times in CET; gate closure 12:00`, and a column `Offset`, were ignored.
- **Cause:** A text counted only if it matched a known statement, and a date or a time of day hid its whole title.
- **Fix:** The default is now a refusal by name, for a sign beside unknown words, and for a clause that names the times
  and then an end. More terms for a purchase and an end are known. A time of day hides only its own clause.
- **Test:** `TestUnknownDirectionIsRefusedByName` and `TestUnknownIntervalConventionIsRefusedByName` failed without the
  fix, and replace the expected failure. `TestHarmlessTitlesAndHeadingsChangeNoSale` guards ordinary files.
- **Rejected or left:** Refusing every unknown title would refuse ordinary files. So a text without any known word for
  a sign, a direction or an end, as in most other languages, is still ignored.
- **Cost:** A harmless title with such words, such as `POS 4711 day-ahead`, must be removed.
