# Signal spans and closed schedules were evicted before settlement

- **Found:** A review found it in the code, beside the same fault for orders and calls. It was not run on real
  processes.
- **Cause:** Both histories dropped their oldest entries at a fixed size.
- **Fix:** See [orders and calls](trades-evicted-before-settlement.md).
- **Tests:** The cases `signals` and `schedules` of `TestOnlySettledTradesAreEvicted`.
- **Cost:** None beyond that fix.
