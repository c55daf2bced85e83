# Measured power, device faults and the timer test

## Problem

Sites reported their commanded power, and trusted an inverter that retained its registers. Against an independent SunSpec server,
200 kW showed as delivered where 190 kW flowed. A ramp of 10% a second gave 13 kW of 200 kW: a deviation that lasted 3 s was a
fault, a fault offered no power, and the order restarted from zero. A tripped inverter counted as reserve. A timer that counted
down without reverting kept discharging after its controller was killed. No physical device was tried for any of this.

## Where to close the loop

| Option | Outcome |
| --- | --- |
| The leader corrects for measured power (reasoned only) | It overcorrects while batteries ramp, and needs each device's dynamics. |
| The site waits for the stated `WRmp` (reasoned only) | The server that ramps does not implement `WRmp`. It now only widens the margin above the floor. |
| The site learns a gain (reasoned only) | An offset of 1 kW at 3 kW looks like a gain of 1.5, and overshoots the next large setpoint. |
| The site offers what it measures, without a trim (reasoned only) | At a gain of 0.95 the offer falls by 5% at each step, without end. |
| The site acts only on a deviation that has stopped shrinking: one additive trim, and otherwise a limit | Chosen. At a gain of 0.95, an order of 200 kW gave 199.5 kW. |

4,000 simulated sites in 16 processes, one run each, with orders of 400, -200, 100 and -300 MW:

| Ramp, delay | Longest time off target | Overshoot | Verdict |
| --- | --- | --- | --- |
| 50 to 100%/s, 0.1 to 0.8 s (`scenarios/slow-inverters.yaml`) | 1.7 s | 0 | Passes |
| 5 to 20%/s, 0.2 to 2 s | 8.8 s | 0 | Monotonic, but fails the 3 s tracking rule three times |

Dispatch does not prefer fast batteries, and the tracking rule has no allowance for ramps. The simulated ramp and delay apply only to
increases, like `WRmp`. A delayed reduction would need a margin in the guard band, which the SunSpec driver has and the simulated
battery has not. The ramp is a staircase, so that the history's records keep their meaning.

## The timer test

A check of `WSet` alone misses a device whose register reverts while its power continues. A check of the power alone fails on a full
battery. The test uses both. It charges, because a controller that dies during a failed test then leaves 2% of rated power flowing
into the battery and not out of it. During the test the center keeps a share that it had confirmed, and confirms no more.
Otherwise each restart of a controller would move its share.

## False device faults

At high order rates `device_fault` named healthy batteries. A first guess, that the rate alone causes it, did not reproduce: 900 sites
at 300 orders a second on two cores gave no invalid sample. With six pauses of 1 s they gave 19. In the eight that were examined the process had stalled for 0.7 to
1.6 s between reading its clock and sampling, so about a second's energy seemed to leave in 14 to 24 ms. Queued envelopes put a process
in that window more often, and a disk stall lengthens it. The driver now dates each sample, and the same run, with a kill of all replicas
added, gave none. A lone invalid charge also raises no alarm.

## Thresholds as built

The site acts only on a deviation that has not shrunk for 3 s plus the device's delay. Its tolerance is 0.5% of the setpoint, and at
least 0.2% of rated power.

1. It trims the command by the deviation, by at most 10% of rated power and within the battery's ratings and floors.
2. If the deviation is larger, or the trim has no effect, it offers only the measured power, and the center moves the rest to other
   sites. A limit on discharge raises the fault `shortfall`. A limit on charging does not, because healthy batteries taper.
3. At that limit it commands 3% of rated power more. The limit ends when the power follows, or 5 minutes after it last bound.

A shortfall at a setpoint under 10% of rated power sets no limit, because inverters may ignore small setpoints.

| Fault | Result |
| --- | --- |
| One invalid charge | Power is zero until the next valid one. The acknowledged energy stays, and there is no alarm. |
| Charge steps, or stays invalid | Discharge stops within 2 s. The acknowledged energy falls within 6 s. |
| Meter dips for under 3 s | Flagged readings stay out of totals. No energy is missed. |
| Meter resets, wraps or jumps | A new meter epoch starts (T2). Energy between the two epochs' readings is not counted. |
| Restart, with any disk | A device that identifies its own resets, as the simulated one does, keeps its epoch. For others, see [inverters](../docs/inverters.md#configuration). |
