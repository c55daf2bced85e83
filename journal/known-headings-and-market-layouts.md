# Known headings and market layouts

## The problem

The readers chose a column by default, and refused it only if its heading matched a list of harmful words. Each list was
open-ended. `Ładowanie (kW)`, Polish for charging, was sold as a discharge, and so were `Regulation capacity MW` and rows with
the product `Non-Spin`. `Auction start (UTC)` replaced `Delivery start`. AEMO's rule that `SETTLEMENTDATE` is an end was applied to
a British schedule, which was then sold 30 minutes early. Real-time prices were saved as day-ahead prices. Meanwhile the lists
refused ordinary files: MISO's daily report, AEMO's dispatch report, and PG&E's download with an export credit.

## The decision

- **An allowlist for each role** (`vocabulary.go`). A column is selected, or ignored beside the selected one, only if all its
  words are known. A second column of times must give the same starts for the first 50 rows.
- **A refusal reads the file again with each candidate flag** (`refusal.go`), follows further refusals, and prints only the sets
  with which it loaded. So a printed set cannot fail, except through the placeholder `ZONE`. The search stops at 16 sets, 64
  attempts or 16 MiB. It prints the cause behind each flag, because `--schedule-column` is a statement about the sign.
- **Named layouts** (`markets.go`, `settlement_periods.go`, `aemo.go`) hold a market's zone, date order, price column and
  interval convention. No convention hangs on a heading alone.
- **Titles keep their checks**, and ignored ones are printed. `Schedule Moscow` has the form of a company's name, so no list
  can tell them apart.

| Without tests, in `internal/importer` | a6bdb883 | Now |
| --- | --- | --- |
| Lines | 6,360 | 7,486 |
| Compiled regular expressions | 195 | 149 |

The code grew, because the layouts, the search and the summary are new. The patterns for signs, statuses and multipliers
stay. Without them, the printed `--schedule-column` would load a file of `Buy` and `Sell` rows.

## Options and wrong guesses

- **Printing one guessed set of flags** invites pasting a wrong unit. All alternatives are printed instead.
- **Leaving loads alone** would read an export with an unknown name as consumption, so they got the allowlist too. It
  replaced `other_quantity.go`. It also refused Smart Meter Texas's `REVISION_DATE`, which is now the one exempt column.
- **A note about the other market** is easy to miss, and `--price-column` as the override would have been added by the
  search for unrelated reasons. So `prices set` refuses, and `--any-market` overrides. Backtests take either market. AEMO has only one.
- **`EST` as a fixed offset** is right for MISO and wrong for people who mean Eastern time. Outside a layout it is refused above
  summer dates. The spelled-out `Standard Time` is fixed.
- **Identifiers as ignorable words** dropped `ID kW`, an intraday volume. A heading with a unit of power is now ignored only for
  a limit, a level or money.
- **`12.5` under `Prix (centimes/kWh)`** was a date, because the heading contains "time". A numeric date now needs five digits and a known heading.
- **Refusing every repeated flag** broke scripts that set `--schedule-time-zone` and then override it. Four flags for which two
  values cannot mean both print a note instead.
- **Settlement periods** are half hours only in Great Britain. Another currency, another zone, a number above 50, or several days
  that end at 23 to 25 rule the layout out. A single day with periods 1 to 24 is read as its first 12 hours.

## Checks

The fixtures are invented, after excerpts of the markets' files in public repositories. No whole download of Elexon, AEMO or MISO
was read. Of the 94 NEM12 test files in `aguinane/nem-reader`, a6bdb883 refused 19, and 10 are now refused, none of which has an
import channel. 83 give the energy of an independent sum, and one differs by its interpolated gap.

12 samples of schedules, prices, loads and a site list were saved again in 685 ways. None was silently misread. A footer
below an AEMO report, serial dates below a title, the letter case of a region, and NEM12 with decimal commas or a first line `sep=`
were refused, and now load. A MISO report with reversed columns is still refused.

## Independent review

A second reader generated several hundred files with known values, read each with a6bdb883 and with this code, and tried
every printed set of flags. The files imitate each market's columns. None is a real download.

These held: the reports of Elexon, AEMO, MISO, PJM, ERCOT, CAISO, NYISO, ISO-NE, SPP and ENTSO-E, with both clock changes
where the market has them; PG&E's and SCE's exports; NEM12 with changing intervals; `Standard Time`.

These broke, and are fixed:

- **Silent misreads.** Settlement periods counted from `Date` or `Settlement Date` beside another delivery date. A range
  `17:00-18:00` beside period 35 was sold for 30 minutes. `Power In (MW)` was sold as a discharge, and so were awards titled
  `Frequency response awards` or beside an `Availability price`. The title `RT LMP report`, a column `Time zone name` and
  cells `Interval ending` were ignored.
- **The allowlists were too short.** More than 100 ordinary headings that a6bdb883 read needed a flag, such as `Planned MW`,
  `Clearing price`, `SE3 Price (EUR/MWh)` and that of SMARD's download. Words such as "to", "grid" and "target" are known only
  within phrases, because `MW to battery` is a charge and `Target MWh` may be a level. `Sale date` and `Trade date` stay
  unknown, because they may be the day of the deal.

To find redundant patterns, each named pattern of `series` was replaced in turn by one that never matches. The tests failed
for 123 of 139. One of the other 16 only relaxed a check of titles, and is deleted. Eight change a result even with
`--schedule-column`, and got a test. Seven stay without one, because no allowlist covers their subject: dates, units, NYISO's
extra runs, and zones in titles. The package does not shrink this way.

## What the review left open

- **Other markets.** Intraday and reserve prices were saved as day-ahead prices. Counting intraday as real-time would have needed
  no new value, but real-time prices settle imbalances, and an intraday price does not. So both need `--any-market`. Nord Pool's
  system price is a day-ahead price and Elexon's is not, so sterling, the zone or the layout decides.
- **Periods 1, 3, 5** were half hours with gaps. They may be hours, or half hours that were really sold alone, so they are
  refused unless the file states ends or durations. The first printed flag could name a column of unlabelled UTC starts, which
  would then have been read as local times. Such a column is no longer offered.
- **Reserve products.** The list now has the established names of the US, British, Australian and continental markets. `SRL`
  counts only at the start of a text, because it is also a company's legal form. `Standby` is also a battery's idle state, so
  a row of 0 kW is not refused for its product. An unknown name in a title is a limit in the manual.
- **Headings.** The review's probes had 24 files that a6bdb883 read and that needed a flag, and now have 10, with the hourly periods above.
  `Site MW` and `Supply MW` may be a consumption, `Obligation MW` a capacity, `Level MW` a state of charge, `Baseline kW` a
  counterfactual, `Seller MW` another party's sale, and `Trade Date` or `Trade hour` the time of the deal. A comment `per Reg` may be regulation.
- **NEM12** read `1,250` between semicolons as 1250. It now takes the decimal separator from the values, or refuses.
