# `prices set --real-time` saved the day-ahead column

ID: clients17-5

- **Found by:** A model tester, on real processes.
- **Symptom:** Of a file with both markets, the day-ahead price was saved as the real-time price.
- **Cause:** The reader was not told the market, and preferred a day-ahead or spot price.
- **Fix:** It gets `Options.IsRealTime`, and refuses its choice if only another column names that market, in either direction.
- **Test:** `TestPriceColumnOfTheOtherMarketIsRefused` failed without the fix. The tester's script passes with it.
- **Cost:** Such a file needs `--price-column`.
