# Load forecast and margins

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
