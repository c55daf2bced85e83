# An unflagged dip of a register at the edge of a gap stays in the totals

ID: n-z-24

- **Found:** The journal admitted it, with the energy of [gaps](gap-energy-in-one-interval.md) and of [evicted
  runs](evicted-run-counted-twice.md).
- **Cause:** The store orders runs by their registers, so that no clock decides a total. A run that starts in a dip
  looks like an earlier run that rose to the same value.
- **Not fixed:** The readings alone cannot tell the two apart. Ordering by time would let a wrong clock change the
  totals. A site
  [starts an epoch](../sites/register-dip-adds-energy.md) at a dip that it sees.
- **Failed attempt:** Runs were ordered by their 5-minute intervals, and a fall between two counted as negative energy.
  That fixed the dip, but `TestResultsDoNotDependOnOrderRepetitionOrBatching` then found a total of -186 for 93 Wh.
- **Tests:** `TestKnownIssueDipAtTheEdgeOfAGapStaysInTheTotals` is expected to fail.
