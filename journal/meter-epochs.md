# Meter epochs without a trustworthy disk

## Problem

Totals are register differences within one epoch (T2). Reusing an epoch across a reset books false energy. Starting a new one
needlessly misses the energy between two readings. A site may restart with an empty or stale disk.

## Options

The first three were only reasoned about.

| Option | Outcome |
| --- | --- |
| Counter on disk | An empty or stale disk repeats an old number for different registers. |
| Random epoch on disk, kept while the registers have not fallen | Registers that were reset and then passed the stale saved value look continuous. |
| Ask the center for the newest epoch | A site that restarts during a cut has nobody to ask. |
| The device's own reset count | Exact across any restart. SunSpec has no such point. |
| A random epoch for each boot, plus one at each lasting discontinuity | Never books false energy. Misses up to 6 s of power at a restart. |

The last two are used: the device's epoch if it has one, otherwise the boot's. Nothing is stored on disk.
[sunspec-driver.md](sunspec-driver.md) later added a checkpoint on tmpfs.

## Dips

A counter that reads zero and returns must not count as a reset followed by megawatt-hours. Values that rated power cannot reach are
flagged, and start an epoch only after they agree with each other for 3 s. The charge uses the same filter. In the test at 300 kW, on a
device without epochs, a lone dip misses no energy, a wrap or reset at most 501 Wh, and nothing is overcounted.
The wait also delays the acknowledgement of a real loss of charge by up to 6 s, though discharge stops at the first bad sample.
