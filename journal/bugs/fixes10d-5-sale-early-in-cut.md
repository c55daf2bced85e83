# A sale that is accepted in the first seconds of a cut falls short (open)

- **Found by:** a model tester. Sold 3 s into a cut without a contingency, it got about 80%, and as little as 33% beside an order.
- **Cause:** Admission counts a share until its site is unreachable, 2 to 4 s into a cut. Why an order also discharged
  after the expiry, while the sale lacked energy, is untraced.
- **Not attempted:** Admission could wait for a fresh contact check.
- **Test:** `TestKnownIssueSaleInTheFirstSecondsOfACutFallsShort` is expected to fail.
