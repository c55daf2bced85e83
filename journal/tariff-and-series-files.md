# Reading tariffs, loads and prices

**Problem.** Every utility and market publishes its own layout. A misread file gives a plausible, wrong bill.

## One reader, not one for each market

A parser for each market was only reasoned about: it fails on any re-export with renamed columns. Loads and prices share one
reader that finds columns by name and content. A short table adds what a header implies, such as the market's clock.
A general date library was also only reasoned about. It decides cell by cell, while the order of day and month, the
meaning of a repeated hour and interval-ending labels are properties of the whole file.

A file without a time zone is billed on its own clock. If it has clock changes, the reader tries twelve zones and takes
the one with the fewest gaps. The zone's name may be wrong; its local times, which alone decide the bill, are right.

## Published values

| Case (NREL REopt) | Published | Computed |
| --- | --- | --- |
| PG&E E-20, hospital, 2017: energy; demand | 831,210.72; 550,429.93 | the same |
| its fixed charge; total | 16,468; 1,398,108.93 | 16,457.01; 1,398,097.66 (0.0008% less) |
| Tiered time-of-use demand | 9,238.36 | the same |
| Four leap-year cases | | the same |

The published fixed charge fits 365.25 days. We bill the 365 that 2017 had.

## Misreads in the first version

The first version matched every published value and still misread these, without an error:

| Input | Misread | Found by |
| --- | --- | --- |
| Unit in a column or a row of its own | Off by 4 or 1,000 | Tests in meters' layouts |
| Header with `k W` | Read as watts | About 350 re-saved variants of seven files |
| Spring clock change only | An hour of load invented by interpolation | Tests |
| NYISO real time | 5 minutes late: its labels are interval ends | Tests |
| Invalid date in the first row | Row dropped as a title | Tests |

Three more layouts were refused: ERCOT's repeated load zones, ISO-NE's second header row, and a zone named in ENTSO-E's
header. Thirty seconds of fuzzing for each parser found nothing. A `null` rate counts as absent, which URDB permits.

## Files from the markets and utilities

The layouts were written from memory, and later run on downloads that people had published. Row counts and sums were compared with `awk`.

| File | Result |
| --- | --- |
| PJM day-ahead and real time (2,209 hours each); ENTSO-E Poland 2022 (8,760) | Correct |
| ERCOT day-ahead and real time (a few rows) | Correct |
| NYISO real time, 15-minute rows only | **15 minutes late**: only a row at :05 marked a file as real time |
| SDG&E Green Button, hourly | The sum was correct by accident. The unit is in a title row and was ignored, so a 15-minute export would be **4 times too low**. `Generation` was ignored too. |
| Smart Meter Texas (30,724 rows) | Refused: the repeated hour starts with `02:00,01:15` |
| UC San Diego buildings | Refused: `RealPower` and `ReactivePower` both matched |
| An R export with the timestamp `NA` in the skipped hour | Refused with the line number. Unchanged. |

The others are fixed, and a sub-hourly load without a unit now gets a note. MISO's layout and PJM's superseded rows follow
published excerpts and column names. Four more URDB rates from REopt.jl were accepted; their bills were not checked.

Ratchets are named and not billed, because they need peaks from before the load file starts.
