# A sale was ramped down although it fitted beside expired shares (n-z 14)

ID: n-z-14

**Found.** A model's check of the promises saw a running sale lose 3.5% after another region expired, while the status
showed free energy. The scenario was not kept, so the test rebuilds it from the journal.

**Cause.** A discharging site kept a minute of its power above a raised share, even if its discharge ended sooner. The
commitment then counted as uncovered, and overrode the sale.

**Fix.** That margin ends with the last trade.

**Test.** `TestSaleThatFitsBesideExpiredSharesIsNotRampedDown`.

**Cost.** None. A sale that would run out within the next minute is still ramped down.
