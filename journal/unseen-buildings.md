# Savings on buildings that the planner has not seen

## Problem

On nine new cases, 74a05a9 earned a median of 67% of its own saving with perfect foresight, and a school 42 to 54%.
The README said 81%. The target is a median of 80% and a worst case of 60%, from a start without history.

## The cases, fixed before any tuning

Each load is one year on its local clock, with gaps interpolated, scaled to 2 GWh. The battery has 600 kWh, 200 kW and a
20% reserve. The score is the net saving in percent of the saving with `--perfect-foresight`.

| Source | Held-out loads (17) | Tuning loads (29) |
| --- | --- | --- |
| Simulated, hourly: NREL/REopt.jl at 35abb019e, `data/load_profiles/electric` | Baltimore SecondarySchool, Houston PrimarySchool, Chicago RetailStore, Atlanta StripMall, Seattle Supermarket, Boulder MediumOffice | Minneapolis and LosAngeles SecondarySchool, Phoenix PrimarySchool, Miami and Helena RetailStore, LasVegas StripMall, Albuquerque Supermarket, SanFrancisco LargeOffice, Duluth LargeHotel |
| Metered, hourly: buds-lab/the-building-data-genome-project at 521a6c0, `data/raw/temp_open_utc.csv` | PrimClass (schools) Esmeralda, Eoghan, Ervin; Office Lane, Gladys; UnivClass Tammy; UnivLab Madelyn; UnivDorm Cecilia | PrimClass Eva, Emily, Jaden, Elmer, Jane; Office Brian, Noel, Sinead, Bobbi, Colby; UnivClass Caoimhe, Tamra, Nathaniel; UnivLab Cecil, Marie; UnivDorm Mathew, Carla |
| Metered, 15 minutes: sushilsilwal3/UCSD-Microgrid-Database at 6e93b01 | SocialScience and EastCampus in 2019, StudentServices in 2017 | GeiselLibrary and MusicBuilding in 2019; the Wisconsin load of REopt.jl's `subhourly_with_urdb.json` |

The Genome buildings are the first of each type, in a shuffle with seed 15, whose year is nearly complete. The two sets
share no building and no simulated city. Some metered buildings share a campus, and so its weather.

Each held-out load runs under five URDB tariffs, which makes **85 cases**: Con Edison SC-9, SCE TOU-8 D, LADWP A-3 and
FPL GSLD-1 (from erock25/urdb-tariff-viewer_v2), and PG&E B-19 (from LBNL-ETA/elecprice). Tuning does not use LADWP A-3
or FPL GSLD-1. The held-out cases were to run once, at the end, for 74a05a9 and for the final code. Two further results are
reported apart from them: imported history (SocialScience and EastCampus with their 2018; for all 17, the second half of
the year with the first half as history), and FPL GSLD-1 with an added ratchet of 80% over 11 months.

The tuning side grew later. A repeated run of the data script added the schools Everett, Evie and Jeffery, which made 32 loads.
With two tariffs each, they are the **64 tuning cases** of all figures below, unless stated. A parameter search used 102 further
loads (48 simulated, 54 metered), none of them held out. Figures are mean scores. Differences under 0.2 are probably noise.

## Loss by cause

Each demand charge of each month is compared with that under foresight. The difference goes to the first cause that fits the
slot which set the peak.

| Cause | Test | 74a05a9 | Final |
| --- | --- | --- | --- |
| Start without history | In the first 14 days | 3.0 | 1.8 |
| Holiday, or a change of occupancy or weather | The surrounding 8 hours differ from a week earlier by a factor of 1.3 | 7.1 | 6.2 |
| Battery emptied before the peak | Under 5% of its usable charge within 10 hours | 3.5 | 4.8 |
| Peak set while charging | | 1.4 | 1.6 |
| Threshold too high | The rest | 8.1 | 5.7 |
| Energy charges and wear | | 1.7 | 1.5 |
| **Score** | | **75.3** | **78.5** |

## Approaches

The first three replace the forecaster and its margins, and compare with 75.3. The prototype was not kept.
After the first row's runs, it replanned hourly loads only twice an hour, which costs 0.2 to 0.4.

| Approach | Score | Decision |
| --- | --- | --- |
| Eight recent days as scenarios, each optimized; a quantile of their limits (untuned, first 58 cases, where 74a05a9 has 75.5) | 75.5 | Rejected: three times the CPU |
| Limits that minimize the expected cost over scenarios (tuned) | 78.2 | Rejected: the same code with only the mean forecast has 78.1 |
| Analog days as one forecast, with a constant margin and a lower anticipated peak | 77.2 | Kept |
| The month's threshold from the spread of recent days and the number of remaining ones | +0.0 | Rejected |
| Imported history (second half of the year: 78.2 without) | 80.6 | Kept |

| Added alone to the 77.2 | Gain |
| --- | --- |
| Regression over the analogs on the newest load | 0.5 |
| A value on held charge | 0.35 |
| A present limit below the anticipated peak, if even a high load permits it | 0.25 |
| A margin that falls through the month, and is negative for tomorrow | 0.0; 0.8 on 15-minute loads |
| Discounting a residual that is within the noise | 0.05; 0.6 on 15-minute loads |
| Charging in the first night, up to rated power | 0.05; 4 in the first month of the 102 loads, with varied starting days |
| All together | 1.2 |

| Rejected, each alone | Change |
| --- | --- |
| Analogs without similarity weights | -3.6 |
| A margin that grows as charge runs low; withholding 8% of the charge. They stand in for a rule at the site | -0.1; -0.2 |
| Extrapolating a rising residual | -1.2 |
| Raising the limit by only 70% of the planned step | -2.1 |
| Regression on three windows | -0.6 |
| Keeping charge for the highest load of 28 days | 0.0 |
| Treating the 8 hours after an evening as the same day | 0.0 |
| Assuming a rise of 30% or 60% on the first morning (first month only) | -0.5; -5.7 |

The main wrong guess was that scenarios would price the risk better than a margin. The search (random paired perturbations on
single months) turned them off by itself: it shrank their spread to a fifth. That search is noisy, and its last run lost 1.3
points, so the final constants are an earlier result, adjusted one at a time. Six forecasters that were fitted directly to the
error of the needed limit differed by 3% on metered loads. Load alone seems to hold little more information.

## Held-out result

The first run, of 74a05a9 and 2198214, which the tables call final. [The second run](#second-run-of-the-held-out-cases) has today's figures.

| Cases | Count | 74a05a9: median, mean, worst | Final |
| --- | --- | --- | --- |
| All | 85 | 77.5, 75.6, 46.9 | **80.0**, 76.8, **44.7** |
| Simulated | 30 | 77.8, 76.6, 46.9 | 79.0, 76.0, 44.7 |
| Metered, hourly | 40 | 71.5, 71.3, 56.7 | 75.2, 74.1, 58.3 |
| Metered, 15 minutes | 15 | 84.7, 85.1, 80.4 | 86.0, 85.7, 80.4 |
| Schools | 25 | 63.2, 64.4, 46.9 | 63.9, 65.2, 44.7 |
| Retail | 15 | 83.6, 83.1, 68.8 | 81.1, 82.0, 73.8 |

The median reaches the target with nothing to spare. **The worst case misses it**: 5 cases are below 60%, against 8 before.
Only 47 of 85 cases improved, and the mean gained 1.2 points where tuning showed 3.2. Retail and the mean of the simulated
loads got worse. Eoghan and Esmeralda turned out to be the same series at two scales, so that school counts twice.

| 74a05a9 / final | Con Edison | SCE | PG&E | LADWP | FPL |
| --- | --- | --- | --- | --- | --- |
| Atlanta StripMall | 86 / 87 | 84 / 81 | 87 / 83 | 83 / 80 | 82 / 81 |
| Baltimore SecondarySchool | 63 / 58 | 60 / 66 | 67 / 64 | 57 / 57 | 47 / 45 |
| Boulder MediumOffice | 76 / 73 | 76 / 78 | 79 / 75 | 78 / 69 | 83 / 71 |
| Chicago RetailStore | 74 / 74 | 78 / 80 | 82 / 81 | 73 / 78 | 69 / 74 |
| Houston PrimarySchool | 71 / 79 | 70 / 80 | 73 / 79 | 77 / 81 | 74 / 74 |
| Seattle Supermarket | 92 / 89 | 89 / 87 | 91 / 88 | 90 / 87 | 87 / 80 |
| EastCampus | 85 / 80 | 88 / 85 | 88 / 83 | 80 / 81 | 85 / 86 |
| SocialScience | 81 / 86 | 87 / 87 | 89 / 88 | 83 / 84 | 86 / 83 |
| StudentServices | 85 / 90 | 84 / 86 | 85 / 88 | 88 / 90 | 83 / 89 |
| Office Gladys | 67 / 74 | 66 / 73 | 70 / 74 | 74 / 79 | 65 / 74 |
| Office Lane | 69 / 82 | 79 / 85 | 82 / 88 | 71 / 85 | 64 / 78 |
| PrimClass Eoghan | 67 / 63 | 57 / 60 | 63 / 63 | 75 / 66 | 59 / 64 |
| PrimClass Ervin | 65 / 70 | 59 / 59 | 62 / 58 | 65 / 66 | 57 / 61 |
| PrimClass Esmeralda | 67 / 63 | 57 / 60 | 63 / 63 | 75 / 66 | 59 / 64 |
| UnivClass Tammy | 75 / 85 | 82 / 86 | 82 / 86 | 80 / 82 | 75 / 82 |
| UnivDorm Cecilia | 82 / 87 | 77 / 83 | 79 / 84 | 71 / 76 | 81 / 80 |
| UnivLab Madelyn | 83 / 81 | 83 / 80 | 85 / 81 | 84 / 79 | 76 / 72 |

| Imported history, final code | Count | Without: median, mean, worst | With |
| --- | --- | --- | --- |
| Second half of the year, after the first | 85 | 78.3, 77.7, 55.0 | 81.9, 80.1, 55.0 |
| 2019 after 2018 | 10 | 84.4, 84.3, 80.4 | 84.3, 84.4, 80.2 |

The cluster saves two weeks of hourly load and the monthly peaks. A year at 15 minutes would add about 560 MB to the control
state of 4,000 sites, and the forecast reads only 28 days. Using last year's days as analogs was not tried.

## Ratchets

Plans price the flat peak with `ComputePeakTiers`. All cases have a ratchet of 80% over 11 months. Foresight sees only 39 days,
so it is no optimum here.

| Cases | Count | Ignoring the ratchet | Planning for it |
| --- | --- | --- | --- |
| Tuning loads, flat demand charge | 32 | 70.9 | 73.9 |
| Tuning loads, SCE | 32 | 83.6 | 82.6 |
| The same, second half of the year with history | 32 | 78.7 | 84.6 |

These runs expected a later month to repeat 90% of its last peak. The last row gave 79.1 at 75% and 85.8 at 105%, so the code
uses 100%. An assumed seasonal cycle for unknown months gained 0.1 and was removed.

On the 17 held-out loads, the earlier planner under today's billing has a median of 74.9, a mean of 70.1 and a worst case of
48.1. The final one has 79.2, 71.3 and **31.5**, and one case lost 49 points. On the 134 other loads the mean rose from 65.5 to 72.8.

## Defects of 2198214

### Charging raised a new site's demand charge

On a flat 50 kW with a 200 kW battery, two months' billed demand rose from 100 to 175 kW, and to 225 kW under a ratchet.
All 42 cases of `TestOversizedBatteryRaisesNoDemandChargeOfANewSite` failed. One cause was known, and the test found two more.

| Cause, removed in this order | Billed kW afterwards |
| --- | --- |
| Charging up to an assumed peak before the first working day | 116.8 |
| Raising this month's peak to shave the few hours of the next month that a plan sees | 100.6 |
| Charging up to the limit margin, above the highest load so far | 100 |

The price is an empty battery on the first working day. With all of this section's changes, the first month's score on the
102 training loads fell from 57.7 to 52.0, and its worst case from -2.2 to -5.8.

### A morning spike set the ratchet

Pricing the ratchet was not the cause: it helps 29 of the 32 tuning loads. The forecast was. On its first Monday, the Albuquerque
office jumps from 203 to 688 kW at 06:00. The forecast took that as lasting, so the plan chose a limit of 654 kW and recharged
under it, where foresight holds 529 kW. The ratchet then billed at least 523 kW in every later month.

| Option | 32 tuning loads and 5 offices, one tariff each | 50 training offices, schools and warehouses, with a ratchet |
| --- | --- | --- |
| No spike rule | 77.7 | 66.7 |
| A decay fitted by regression over the days of the same type | 77.8; the worst case fell from 39 to 32 | 66.5 |
| A sudden rise decays quickly, at any hour | 77.6; the worst case fell to 33 | Not run |
| The same, only before 08:00 (kept) | Not run alone | 67.7 |

The prototype was not kept. The wrong guess was that regression would recognize a spike
without a clock time. Under a ratchet, the five simulated offices score 83.8 with the earlier forecaster, 66.1 with 2198214 and
77.3 now, so a third of the regression remains.

### A rise on working days did not reach Saturday

Shifting each analog by the change of the daily minimum cost 1.0 point on the 37 loads. Shifting it only by the change that all
24 hours share costs 0.1, which is within the noise, and was kept. `TestSaturdayFollowsARiseOnWorkingDays` is back, unchanged.

With all changes, the 64 tuning cases score 78.4, against 78.5 before.

## Second run of the held-out cases

This is the set's **second run**. The constants were tuned only on the tuning and training loads, and the planner did not change
afterwards. But the first run's results chose which defects to fix, so the set is no longer strictly unseen.

| Cases | Count | First run: median, mean, worst | Second run |
| --- | --- | --- | --- |
| All | 85 | 80.0, 76.8, 44.7 | **80.3**, 77.1, **42.9** |
| Simulated | 30 | 79.0, 76.0, 44.7 | 80.1, 77.1, 42.9 |
| Metered, hourly | 40 | 75.2, 74.1, 58.3 | 75.3, 73.9, 58.6 |
| Metered, 15 minutes | 15 | 86.0, 85.7, 80.4 | 86.0, 85.6, 80.3 |
| Schools | 25 | 63.9, 65.2, 44.7 | 63.1, 64.7, 42.9 |
| Retail | 15 | 81.1, 82.0, 73.8 | 81.4, 82.2, 74.4 |
| Ratchet | 17 | 79.2, 71.3, 31.5 | 79.1, 74.5, **51.2** |
| Second half of the year, without history | 85 | 78.3, 77.7, 55.0 | 80.1, 79.3, 55.0 |
| The same, with history | 85 | 81.9, 80.1, 55.0 | 82.7, 80.5, 54.8 |

Schools got slightly worse, and 5 cases still miss 60%. The Boulder office gained 3 to 12 points.
Under a ratchet, the largest loss against the earlier planner is now 7 points instead of 49.

## What remains

A battery that charges for a forecast peak which does not occur can still set a month's peak. In the 64 tuning years, 18 months
have a flat demand peak more than 0.5% above the load's, the worst by 29%. One of them is a first month (673 against 550 kW).
Schools mostly lose on single hot afternoons, which would need a temperature forecast. Further work needs new held-out cases.

## The second run's changes were reverted

With 2c8e5b5, `TestRaiseIsPlannedAndEndsByItselfAfterAFailover` failed twice: a new site's plan for a raise peaked at 202 kW, against a limit of 185 kW.
It passes without that commit, which was reverted until the cause was known.

The same commit made the small `earning` scenario fail its test, which first looked unrelated because a rerun passed. The checker counted both orders as infeasible
in 5 of 12 runs with the commit, and in none of 12 without it. The fleet met both within 6 ms in the run that was read. The likely cause is that the checker derives feasibility
from the import limits before an order, and a new site's limits had become tighter.

## The changes are restored

Both failures had one cause. The old planner assumed a peak of up to 2.5 times a new site's load. That raised bills, but it also hid two errors.

1. Without any assumed peak, a new site shaved its very first reading, as if a working day would never exceed it. In `earning` the
   demand limits then required discharge. The checker judges an order at its reply, which can precede the envelopes that lift those limits, so the
   result depended on a race. With 2c8e5b5 alone, 4 more runs had 2, 0, 2 and 1 infeasible orders.
2. The first forecast was flat. It left no room under the present load, so a raise was charged for above that load, from the first minute.

| Option | Outcome |
| --- | --- |
| The present load is the anticipated peak | Chosen. The bill without a battery has that peak, so charging up to it raises no bill. |
| Until a night has been seen, its load is 2/3 of the day's | Chosen with the first. The site holds its limit under the true load, so a wrong guess only delays the charge, and the evening's readings replace it. |
| The night alone (reasoned only) | The regular plan would still shave, and a plan that must stay full cannot, so its peak would be higher. |
| An assumed peak only for a raise (reasoned only) | It sets the peak that the test forbids. |

`earning` then passed 18 of 18 runs, and the raise test 4 of 4. Neither test changed, nor those of 2c8e5b5.

The held-out cases were not run again. The two rules act only before a site's first working day is complete.

`TestSitesFollowPricesAcrossAFailover` was missed. It required an office without history to hold a limit below its first
load, 297 kW at 19:01. That saves nothing: the next day at 16:00, in the same demand period, the load is 616 kW, which
its battery of 258 kW cannot bring below 358 kW.
The planner is unchanged. The office now imports a history with half its present load, so that shaving pays, and keeps
all three assertions. A second office without history must take its load as the limit, and not charge above it at a
negative price. A first version also expected that office to rest, which was wrong: it discharges against the retail price.
