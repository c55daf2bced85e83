# Checking a history from many clocks

## Problem

P2 sums all sites at one instant. The allocator lowers one share a round trip or two after another site confirmed
its raise. If the two machines' clocks are related less exactly than that, a correct transfer looks like a deficit,
and a real deficit can look like a correct transfer. A cut machine cannot be probed for the 60 s that matter most.

## Options

Only the last was built. The others were reasoned about.

| Option | Outcome |
| --- | --- |
| Wall clocks under NTP | No error bound, and the scenario steps them. |
| Order by version instead of time | It would trust the log that is under test, and says nothing about lease ends. |
| One constant offset for each machine | 200 ppm over 320 s is an error of 32 ms at both ends, half the median delivery latency. |
| Interpolation between probes | Probe noise would change each battery's drain rate, and P1 is checked to a microwatt-hour. |
| One straight line for each machine, and an error bound | Chosen. A trajectory stays piecewise linear once its rates are divided by the slope. |

The bound does not assume that the clock is linear. It assumes only a rate difference below 500 ppm, and the probes
can refute that. The largest fitted drift in three runs was 36 ppm. A test with sinusoidal drift at 99% of the limit
and a 60 s cut holds the bound for 200 seeds.

## What sound means

Within the error no checker can avoid both false alarms and misses. The reserve sweep therefore carries a band: a step
counts as possibly done from one error bound before its time, and as possibly not done until one after. A violation needs the whole
band below the commitment. A band that crosses the commitment is counted as undecided. With the default contingency
the band's lower edge was within 0.1 to 1.3% of the estimate, and no interval was undecided. With `contingency: none`
a fast transfer will be undecided.

The scripted histories of the promise tests now run twice, the second time with the sites on two clocks at
±400 ppm whose asymmetric links misplace them by ±10 ms. Eight of them lost their violation at first: each undid its
fault at the very instant of the offending action. That is a real limit. A P3, P4 or P5 violation within twice the
error of a fault's edge is not reported, and is not counted as undecided. In the second pass the fault record now ends when
the scripted sites reconnect, 100 ms later, and all violations are found.

## Mistake

The first version took each clock's bound over the whole run. Two runs gave 147 and 145 ms, where a 60 s cut explains
about 17 ms. I first blamed overloaded machines. But a replacement machine has its first probe near 283 s, and 283 s
at 500 ppm is 142 ms. Every fault in those runs was thus widened by 0.3 s. A clock without sites is now bounded only
at its faults. The next run, which had a cut but no replacement, gave 17.8 ms.
