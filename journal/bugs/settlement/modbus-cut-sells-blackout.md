# A blackout in a Modbus cut was sold (also clients17 3)

ID: clients17-2

- **Found by:** a model tester, on real processes.
- **Symptom:** A cut around a whole blackout sold all of its 1,998 Wh. A cut across only its start or its end sold about
  1,650 Wh, if it spanned the start of a 5-minute interval.
- **Cause:** No reading showed the first island. For the second, a gap was an island's only if both of its intervals had one.
- **Fix:** After a cut, the site flags its next valid reading `islanded` if both the register and the charge show a discharge
  that no command explains. A gap's discharge is an island's if the reading on either side is islanded, as in settlement.
- **Tests:** `TestBlackoutWithinAnOutageFlagsTheNextReading`, `TestBlackoutInAGapIsNotSold` and
  `TestBlackoutGapAcrossTheStartOfAMonthIsNotSold` failed without the fix.
- **Rerun:** Both of the tester's cases pass.
- **Cost:** Up to 4 s of a trade at the start of such a cut count for the island, and so does a discharge that another client
  commands in a cut. Once readings expire, the totals cannot tell such a gap from a sale under `power_unknown`, so
  [that loss](blackout-takes-a-sale.md) now includes a sale that begins or ends in an interval with a blackout.
- **Left:** A register that shows the blackout only after the first
  valid reading is not recognized either. See also [the start of a month](blackout-without-readings-is-sold.md).
- **Second test:** A model tester found [blackouts that were still sold](unobserved-blackout-is-sold.md), [small and
  repeated ones](small-or-second-blackout-is-sold.md), and [an addition to a sale](blackout-adds-to-a-sale.md).
