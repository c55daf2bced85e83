# A running trade's report can time out at 40,000 sites

ID: n-z-38

- **Found by:** a calculation in [settlement.md](../../settlement.md). It was not reproduced.
- **Cause:** Each request meters the running interval at every site. Ended intervals are stored.
- **Fix:** Beyond the center's capacity the request is refused as `timeout`. The reason only advised a repetition, which
  would fail again. It now also says to leave out the running interval. The capacity is unchanged.
- **Test:** `TestSettlementTimeoutNamesAPeriodThatIsServed`.
- **Cost:** None.
