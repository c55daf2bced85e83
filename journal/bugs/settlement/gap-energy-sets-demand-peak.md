# The energy of a short gap, or of one across the start of a month, was billed in one interval

A model tester of the operator's tools found the month's start by reading, and the short gap was the known rest of a-m
20. Tests reproduced both, and a controller that was paused across the start of a month showed the first on real
processes.

**Cause.** Earnings spread a gap only over whole empty intervals within the month. The store also marked no gap when a
paused controller resumed in the next interval.

**Fix.** The energy is spread in proportion to the missing readings of every interval of the gap, and two months share
it. The store marks the energy between two intervals as a gap if it exceeds 5 s of the reading's power. A gap of over 27
days stays in the month in which it ends, because a month without readings has no earnings.

**Test.** `TestShortGapSetsNoDemandPeak`, `TestGapAcrossTheStartOfAMonthIsDividedByTime`,
`TestGapOfAMonthIsSpreadOverItsLastMonth`, `TestPauseBetweenAdjacentIntervalsIsAGap`.

**Cost.** A month that starts or ends in a gap takes a few more reads. A sharp drop of power at the start of an interval
stores one more adjustment.
