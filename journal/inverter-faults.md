# Slow, busy, local and shared inverters

## Late read-backs and transient errors

The driver compared a write with the very next read, and closed its connection at any exception that it did not know. An
inverter that shows writes 50 ms late delivered 0 of 200 kW.

- The read-back now polls for 1.1 s. On real processes, delays of 50 ms and 950 ms both deliver 200.0 kW.
- Verifying a write at the next step would not block. It was not built: several writes can be pending, and conflict
  detection, the election and the timer test all rely on the last write being verified.
- A device that never retains a write would block half of the time, so after one full wait the next 10 s have none.
- Subtracting the delay from the timer gives 2 s, the period of the writes, and so gaps. The guard band covers the 1 s instead.
- Exception 4 also ends some model chains, and 11 comes from a silent unit, so they get one retry and not a second of them.

## A silent solar inverter beside a meter

The meter's read waited up to 5 s for the gateway. Earlier attempts showed an old value as valid, or lost the meter. There is a third
state: the sample has no load, and no fault. The estimate holds, the reading has `load_unknown`, and the step takes one timeout. A
reader outside the control step would give the same data with a goroutine more.

## Local control

`stopped` meant both off and local. `local_control` now accompanies it only if nothing says off, so a stale `W` of an inverter
that was switched off is not counted, which failed the earlier attempt. The site offers the single value of its measured power.
Dispatch already counts a site within its range, so no node changes, and old ones compensate too.

## A blackout in a gap

A discharge was flagged only if the charge fell too, and the power before a restart explained the whole downtime. The charge
proves nothing if it is coarse or was replaced since, so that condition is gone. Requiring only that it did not rise would miss a blackout
followed by a recharge. A spike of the register in a gap is now flagged too, which is right: it must not be sold.

## Two controllers on one inverter

**One site for each serial number, at the center,** was designed and not built. Serial numbers can be empty or equal, and a list of
placeholders is never complete. A false match would invalidate a healthy site's energy, so the verdict needs the conflict as evidence anyway.
It misses two hosts with one site ID, and a host that starts without contact, which is likely in a blackout. It also needs an
operator's step for each moved inverter. Both double counts had a cause at the site:

- **A host that starts in a blackout** counted 404 Wh again in a test, over 10 s. An earlier attempt withheld its registers, and lost
  that energy at an only controller. The handover of a takeover recovers it, so a new boot now withholds a discharge that it has not
  commanded until the election is over. The first version looked only at the island flag, and a second at a fixed 10 s. The election
  ended after 11.6 s.
- **A takeover before refused writes** was invisible if the last timer equalled the old one. The successor now skips that value, and a
  primary controller beside a secondary one skips 3 s, which setpoints use.

- **A host that starts while the inverter refuses writes** cannot see the first until the grid returns. It withholds the whole blackout,
  and its age in the election counts from then. Counted from its start, it could win, and hand over the blackout again.

The cost: an only controller that starts in such a blackout, after over 30 s of downtime, reports that energy only at its end. A serial
number at the center could shorten that delay.
