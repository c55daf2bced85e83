# Load forecast and margins

The forecaster of this entry has been [replaced](unseen-buildings.md).

## Problem

One wrong afternoon loses a month's demand saving. The first forecaster reached 74.8% of the optimum in the median of 35 cases,
and 40.1% at worst. The target is 85%. Figures below are the mean, in percent of the optimum, over 20 pairs of five loads and
four tariffs, or over 30 pairs where stated. Differences under half a point are probably noise.

## Steps

The start was a moving-average profile, a residual that decays over 6 hours, and a margin of one mean error: 74.2.

| Change, each alone | Mean |
| --- | --- |
| Margin of 0, or 2 | 69.2, 58.4 |
| A second margin of 4 errors, for the charge only | 78.6 |
| Low outliers limited, for holidays | 75.5 |
| Residual smoothed over an hour | 75.3 |
| Residual scaled with the profile | 75.0 |
| Charging postponed while it would set a peak | 74.7 |
| Second margin, outliers and postponement together | 80.0 |

One margin for both purposes was the main wrong guess. A high demand limit costs at once; spare charge costs only arbitrage.

A regression by hour and lead replaced the fixed decay: 82.4 against 81.5. Losses by month then showed 11 points in the
office's March, probably because its schedule moves by an hour. Taking two consecutive high outliers as a new level gave 83.5.
A startup error, faster learning in the first days and a search over the constants gave 84.5. In that version the charge
margin is worth 4.0 points (22 in the worst case), and postponement 0.9.

On 30 pairs that version had a mean of 83.4. Raising the peaks to what the next working day needs gave 84.1, and moved the
median from 83.4 to 85.3. Four days at 15 minutes gained no more than one day at an hour.

## No gain

| Option | Change |
| --- | --- |
| A separate offset for Mondays | -0.5 to 0 |
| A present limit below the planned one | -0.4 to -2.4 |
| Withholding 10% or 20% of the charge, with a smaller margin | -1.4, -3.7 |
| Capping the forecast at the recent maximum | -0.3 |
| An error that grows with the residual (30 pairs) | -1.0 |
| Extrapolating a rising residual (30 pairs) | -3.5 |
| A margin that grows as the battery empties (30 pairs) | 0 |

## The miss

The constants were tuned on the five loads on which the median just passes. Five other buildings, chosen before any was run,
have a median of 77.0% and a mean of 78.6%. On four of them, margins of 0.15, 0.4 and 0.7 gave 75.9, 76.4 and 76.3, so that
constant is not the cause. Traces show two kinds of loss: an afternoon far above the profile, which empties the battery before
the peak; and a mild month after a hot one, whose first limit is too high. The warehouse loses 10.6 points in July alone.
Both look like weather. A temperature forecast is the next input to try; none was available.

## A second attempt

The tuning set grew to 12 loads, three of them metered, with three tariffs each. It includes the five buildings above, which
are therefore no longer held out. Figures are the mean in percent of the saving with foresight, from 80.6.

Demand charges were 18.1 of the 19.4 lost points. In a version at 82.8, revealing the first week's load gave 84.5, and
always revealing the next 24 hours gave 97.2. So the horizon and the start of a month cost little. The loss is the error of the same day's forecast.

| Kept | Gain when added |
| --- | --- |
| A weaker prior slope (weight 0.7 measured against 2; 1 chosen) | 0.8 |
| Closed days have a low weight in the regressions | 0.5 |
| A second regressor, the residual's trend over 3 hours | 0.5 |
| Other day types take part of a profile's change | 0.5 |
| Profile memories of 3 and 4 days instead of 4 and 5 | 0.3 |
| Regression memory of 20 days instead of 12 | 0.1 |
| All together, since they overlap | 2.1 |

| Rejected | Change |
| --- | --- |
| Carrying over yesterday's residual | 0.7 alone, 0.25 beside the others |
| Similar days of the last 31 as the forecast; blended at half | -0.7; 0.1 |
| Correction from the residual without outlier limits | -0.1 |
| A prior slope pooled over all hours | -0.4 |
| An error estimate from high residuals only | -1.5 |
| The newest load as a minimum on the first working day; extrapolated | 0.1; -0.4 |
| A higher limit, or anticipated peak, early in the month | -0.2 |
| Keeping the limit low while charge is spare | 0.1 |
| A limit margin that falls with the lead; that rises | -1.0; 0 |
| Limit margin of 0.1; of 0.8; charge margin of 4 | -0.3; -0.6; -0.2 |

The wrong guess was that the rule for choosing a limit had room to improve. No change to it gained.

Ten loads were evaluated once, after the last change to the forecast: two metered UC San Diego buildings, and DOE profiles of an Albuquerque primary
school, Las Vegas strip mall, Helena small hotel, Atlanta small office, Chicago apartment building, Duluth full-service restaurant, Minneapolis
large office and Los Angeles retail store.

| 70 cases, percent of the GLPK bound | Median | Mean | Worst |
| --- | --- | --- | --- |
| Before | 80.3 | 79.8 | 61.1 |
| After | 81.2 | 80.1 | 64.3 |

Most of the gain did not carry over, and three of the ten loads lost 0.8 to 2.3 points. The gain in the mean is within noise.
The change stays for its better worst case in every set; it adds 2.5 KB for each site. The target is still missed.
