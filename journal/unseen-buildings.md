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
or FPL GSLD-1. The held-out cases run once, at the end, for 74a05a9 and for the final code. Two further results are
reported apart from them: imported history (SocialScience and EastCampus with their 2018; for all 17, the second half of
the year with the first half as history), and FPL GSLD-1 with an added ratchet of 80% over 11 months.
