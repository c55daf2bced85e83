# Ordinary files were refused as ambiguous

ID: fixes13b-7

- **Found by:** a model tester. A cost of the stricter checks of units and titles.
- **Symptom:** Headings such as `kWh/15m`, `Floor 10 kWh` and `Prijs per kWh` were refused.
- **Cause:** Those checks refuse every word that they do not know.
- **Fix:** They know the words of eight of the reported texts.
- **Test:** `TestOrdinaryHeadingOrTitleIsNotRefused`.
- **Left:** Texts such as `Contracts (MW)`, `Loss multiplier` and `Time zone: UTC (system default)` are still refused by name.
