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

## From guessing to reading what the file states

At 74a05a9 a note replaced a refusal, and the bill was still wrong by 4 times or more. The reader now classifies every
text near a value by unit and by direction, and nets the resulting channels. Options for what remains ambiguous:

| Question | Rejected | Chosen |
| --- | --- | --- |
| Rising values | Subtracting them automatically, which is another guess | Subtract if the header names a register; otherwise refuse |
| No unit | Refusing always: in hourly data kW and kWh agree, and a year in one column is documented as kW | Refuse under an hour, unless a name says power or energy |
| `1.250` | Refusing always: meters commonly print three decimals | Decimals between commas; refused between semicolons or beside whole numbers; otherwise a note |
| Prices without a unit | Refusing always, which breaks the documented default | A note; refused if most are below 1. Cents per kWh get only the note. |

About 330 re-saved variants of six files showed one fault: a missing import beside an export counted as 0 without a note.
108 published sample files from three public repositories found more. Many are daily, solar-only or invalid on purpose.
74a05a9 billed 28 of them. Of those, 2 were 4 times too low, 4 were registers (one billed 20 million kWh), 3 held only
exports and 2 had no unit. Now 41 are billed, and the other 17 totals are unchanged. Five totals were compared with `awk`.

| Wrong guess in the new reader | Found by |
| --- | --- |
| Each register shows by itself that it is one | A meter with a constant import register and a few small exports. The rule now considers all channels. |
| NEM12 starts with a record 100 | Four files without it |
| `25-01-2024` is a date | It was read as 25 January at UTC-20:24, as at 74a05a9 |

Ten years of 15-minute imports and exports (350,400 rows) take 2.5, 2.7 and 2.9 s, against 2.0, 2.3 and 1.9 s at
74a05a9, timed alternately on a busy machine, with equal bills. One year takes 0.24 s.

## Ratchets, nested tiers and net metering

REopt applies a lookback to a cyclic year, so that December's peak raises the preceding January. SAM takes the previous
year's peaks as an input. We follow SAM, since a plan and a real bill cannot depend on the future. With the same peaks given
as the earlier year, all 24 monthly billing demands of REopt.jl's test "Lookback Demand Charges" match. Both tools apply the
ratchet to flat demand. SAM lists `demandratchetpercentage` as unused, so our reading of it (by billed month, over 11 months)
has no reference. Nested tiers follow SAM's source; kWh tiers before the first block are our inference. SAM itself was not run.

Net metering credit ends in December and not after twelve months of the load, so that a bill and the cluster's
earnings agree. Earnings recompute earlier months from telemetry instead of saving peaks in the log: a late backlog or a
replaced tariff then needs no correction. That costs one settlement for each month of the lookback, and a refresh of the running month reuses the result.

A `null` rate is now refused, but a saved tariff may contain one, so `ParseSaved` names it instead of failing every plan.

## A note is not enough

A second reader tried 52 load files of one known load. 23 gave a wrong bill, by factors from 0.000001 to 1,000, most
of them with a note that named the assumed unit. A script does not read notes, so these are now refused: no unit, a
meter multiplier, `1.250` between tabs or beside `980`, and a power column that disagrees with an energy column. So
are prices without a unit, since 25 may be cents per kWh or a price per MWh, and an export without an import.

The first version refused every file without a unit, which broke Southern California Edison's export. Its layout now
implies kWh, as a market's layout implies prices per MWh.

Four of the 52 remain wrong, because nothing in them contradicts the reading: `1.250` for 1250 in every row of a
comma-separated file, a register under the header `kW`, two meters with equal values in every interval (taken as
duplicate rows), and `-9999` for a missing value.

## The resulting rules

| Charge | Rule |
| --- | --- |
| Energy | `rate` plus `adj` plus the month's fuel adjustment. Tier limits (kWh or kWh/kW, monthly or daily) apply to the month's total, and each period has its share of every tier. kWh tiers lie inside the kWh/kW tier before them, or inside the first one. |
| Demand | The highest mean over `demandwindow` (default 15 minutes), for each period and for the month. Coarser load uses its own interval. |
| Ratchet | Billing demand is at least `lookbackpercent` of the highest peak in the last `lookbackrange` months (11 by default). If `lookbackmonths` marks months, only their peaks count. `demandratchetpercentage` gives each billed month its own fraction of the last 11 months' peak. Billing demand sets the flat demand charge and kWh/kW tiers, but not time-of-use demand. |
| Exports | `sell` of the first tier. Under `Net Metering`, exports offset imports of the same period, and a surplus passes to the next month in kWh. What remains at the end of December earns `sell`. |
| Fixed, minimum | Per day, month or year, prorated in a partial month. `total` is `energy + demand + fixed + minimum`. |

| Ambiguity | Flag |
| --- | --- |
| A load with timestamps and no unit (Southern California Edison's layout is kWh), or with two different units | `--load-unit kWh` |
| Prices without a unit, unless the layout or a name such as `LMP` is a market's | `--price-unit kWh`, `MWh` or `cents/kWh` |
| Values that rise like a meter's register, under a header that does not say so | `--load-values cumulative` or `interval` |
| `1,250`, or `1.250` outside a comma-separated file, if no other value shows the separator | `--load-decimal-separator` or `--price-decimal-separator`, with `point` or `comma` |
| Several possible columns, two of one name, or a power and an energy that disagree | `--load-column`, `--export-column` or `--price-column`, with a name or a number from 1 |
| An interval with an export and no import | `--missing-imports zero` or `gap` |
| A meter multiplier, which the values may already include | `--load-multiplier 40`, or `1` |
| `01/02/2024` | `--load-date-order` or `--price-date-order` |

| Layout | Clock | Particulars |
| --- | --- | --- |
| CAISO OASIS, PJM, SPP | Their UTC columns | Rows and columns of price components are ignored. |
| NYISO | New York | A repeated hour follows row order. Real-time rows between the 5-minute marks are omitted. |
| ERCOT, ISO-NE | Chicago, New York | Hour ending, with a mark on the repeated hour. ERCOT's energy-weighted rows are ignored. |
| MISO | UTC-5 | Hour ending. Daily reports may be concatenated. |
| AEMO | UTC+10 | Interval ending. |
| ENTSO-E | From the header | Interval lengths may change within a file. |

## Files that a retest still billed wrongly

- `1.250` in every row between commas. Refusing every such file would refuse ordinary three-decimal exports. It is
  refused only beside dates such as `20.05.2025`, when no cell such as `0.125` settles it. With ISO dates it stays 1.25.
- A register headed `kW`. The rule for energy, 7 rises without a fall, would refuse a morning's ramp. Power needs 25
  rises, or small rises from a large value, or a register's name. Files without timestamps are now checked too.
- `-9999`. Dropping it silently could drop a real export, so a usual marker outside twice the range of the other values
  is refused. `-1` and `0` are plausible loads, and count as markers only with `--missing-value`.
- Two meters. Equal rows were taken as duplicates. A sum would be wrong for a check meter, so `--load-meter` selects one.
- A tier without `rate`. REopt's URDB reader takes it as 0, and nested kWh/kW blocks omit it, so it is not refused.
  A free energy tier gets a warning, and a number under an unknown key such as `price` is refused.

## A schedule is a contract

Schedules were read as a regular series, with the repairs that suit a meter's export. Those repairs changed sales: a length
of up to two hours was taken modulo an hour to allow for clock changes, seconds were rounded, and an end without a date
was ignored. Adding exceptions to the series was rejected, because a block of any length has no common step. A schedule
now shares the readers of layouts, times and units, and keeps one sale for each row. An end of 17:59 is sold as stated.

Three rules changed for all files.

- A length is corrected only where a time zone really has a clock change.
- Hour numbers start where the header says. Under `Hour`, a 0 or a 24 decides, and otherwise the file is refused. On the
  day of a clock change, the rows must show whether the hours follow the clock or count from midnight.
- `1.250` in every row between commas is refused in schedules, and in prices outside a market's layout. A load keeps its
  decimal point only if grouping would make some value 100 MW or more. A first bound of 10,000 in any unit misread
  `12.500` kW and `125.000` W. The cost is that a three-decimal export with every value from 1 to 100 kW needs the flag.
