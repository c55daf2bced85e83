# A SunSpec driver that keeps S2

## Problem

The controller was written against a battery with nanosecond timers, 1 Wh resolution, instant calls and its own meter epoch.
A SunSpec inverter has none of these. All figures are from the simulated inverter, 600 kWh and 300 kW. No physical one was tried.

## Whole-second timers

| Option | Outcome |
| --- | --- |
| Round the timeout up (reasoned only) | Outlasts the lease. |
| Round it down | With a write that takes 499 ms, the power outlasts its command. Below 1 s it gives 0, which disables the timer. |
| Subtract the request timeout, round down, and write 0 W if nothing is left | Chosen. A 4 s command becomes 3 s, so a tick may be 1 s late instead of 2 s. |

That alone raises a device fault at the end of a lease, where the regulator asks for a short command. `Nameplate.MinTimeout`
now makes the regulator ask for zero there. Tapering the power near the floor was designed too, and proved unnecessary: with 8 s of
rated power in the measurement error, every discharge has room for its full timeout and every recharge for 2 s.

Setpoint and timer go in one request. With two, a kill between them leaves one command's power on the other's timer.
Reading back is too late for a device that ignores the timer, so a nonzero setpoint follows only a verified write.

One case cannot be closed: a device may execute a request after its timeout. The driver closes the connection at the first
timeout and sends no write until reads succeed, and the margin covers the 3 s of one such command. It may run after the lease.

## Slow and hung devices

A worker goroutine with cached samples would free the site's mutex, but the regulator's bounds need a fresh sample and a known
result (reasoned only). Calls are therefore synchronous. Only reconnection runs in the background, because the library's dial
timeout is a fixed 5 s. A step of six requests takes 156 µs on loopback.

Energy delivered in 40 s under a full-power order from three replicas, in two runs:

| Delay of each request | Delivered | Site |
| --- | --- | --- |
| 50 and 150 ms | 100%, 100% | Leased |
| 250 ms | 99.6%, 97.6% | Leased. The timer rounds down to 2 s, the tick's period. |
| 450 ms | 52%, 51% | A step is longer than a tick, so messages queue up and the site falls back. |
| 700 ms | 7.5%, 7.5% (the last timer) | Leased, reporting, and flagged |

A device just under the timeout is worse for the lease than a hung one. It is safe and flagged, and was left so.

## Coarse SoC

One step of SoC is added to the measurement error. Interpolating with the AC meter would recover some of it, but needs the true
efficiency (reasoned only). Full discharge toward a floor, with `soc_error_percent` 0:

| Step | Guard band | Stops above the floor |
| --- | --- | --- |
| 0.01% | 951 Wh | 2.7 kWh |
| 0.1% | 1,491 Wh | 4.3 kWh |
| 1% | 6,891 Wh | 18.9 kWh |

A discharge [now ends](bugs/sites/inverters-withhold-called-reserve.md) two guard bands above the floor.

## Retained is not delivered

The first version trusted the read-back. A site reports its commanded power, so a tripped or derated inverter would have shown
as delivering. Model 704 also gives no sign for `WSet`, and with the opposite sign a recharge discharges without end.
The driver now compares `W` with `WSet`.

## Energy across restarts

[meter-epochs.md](meter-epochs.md) gave a device without epochs a new one at each boot. A restart at 300 kW missed 250 Wh.

| Option | Outcome |
| --- | --- |
| Epoch from the serial number (reasoned only) | After a reset, the center books the range between the new and the old registers. |
| Checkpoint on disk, if the registers are reachable from it (reasoned only) | An old disk resumes epoch A after epoch B has counted the same range. |
| Checkpoint on tmpfs | Chosen. It misses 0 Wh. After a reset or jump during the restart it misses 250 Wh and books nothing false. |

The checkpoint is written before its reading leaves the process and removed when it is loaded, and tmpfs is never older than the
kernel's memory. A restart then equals a pause, and the same filter judges both. The limit of 30 s excludes a checkpoint from before
another host took over. Two hosts on one inverter at once would still count twice; on one host the data directory is locked.
In the cluster test the power ended 1.3 s after SIGKILL, and after a restart with an empty disk the center's total equalled the meter's 1,353 Wh.

## Cost to simulated sites

One comparison in each step, and 205 kB of executable. Anonymous memory of 500 sites after 4 s, nine alternating runs each: 30.0 to 31.2 MB before, 29.4 to
31.8 MB after. CPU time was 0.65 to 1.09 s before (median 0.70) and 0.67 to 1.08 s after (median 0.75), on a busy machine.

## Do the tests notice?

Eight rules were broken one at a time, and each failed a test: the request allowance, the verified write before a setpoint, rounding
the reserve up, a scale factor on writes, the 8 s allowance, `MinTimeout`, the sign check and the resumed meter.
