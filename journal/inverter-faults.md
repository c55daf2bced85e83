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

**One site for each serial number, at the center,** was rejected for energy. (The review below built it for reserve.) Serial numbers can be empty or equal, and a list of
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

## Independent review

**Bursts.** Real processes had an order of 200 kW, and one burst every 7.3 s. Read-back delays of 0.3, 0.7 and 1 s held, also beside a
change of the reserve.

| Burst | Before, kW | After, kW |
| --- | --- | --- |
| One gateway exception, dropped connection or late read; 5 busy answers | 200 | 200 |
| 3 exceptions 4, 10 or 11 on reads, or 11 on writes | 169 to 174 | 200 |
| 2 dropped connections | 169 to 175 | 200 |
| One unanswered write, or writes that are busy for 0.8 s | 169 to 171 | 200 |
| Busy for 1.5 s | 169 | 168 |

More retries of each request would not do, because a write's timer is computed for 0.5 s. The whole operation is now repeated on a new
connection for 1 s, which replaces the special case for a dropped one. The connection is opened in the background, so a hung device cannot extend that second.

**A call beside local control** held: 400 kW in total with the local inverter at -100, 80 and 0 kW.

**Two controllers still counted twice,** in five ways.

- *A secondary controller that restarted* within 30 s of its last valid reading continued that meter epoch. It now
  discards its checkpoint. Its first writes also made the older controller yield, and it missed that one's timer, which skips 3 s. Each of the
  three changes is needed: without one, the test counts 637 or 2,471 Wh again.
- *Both sites confirmed a share* for the minute until `shared_inverter`: 868 kWh in a battery of 600 kWh. The secondary one now confirms none.
- *A dead controller's share stayed enforced* beside that of its successor's site, without end: 2.0 MWh shown, 1.6 MWh held. No site can know
  that, so the status now has a hash of the serial number, and the log saves it. The rule acts only on an expired site, and only if exactly two sites match, so
  a false match can only understate the enforced total. The same run now shows 1.6 MWh. Ending the older site's lease was rejected, because equal placeholders
  would then stop a healthy site.
- *The center added the energy across a restart* to a site, although another site had reported it: 2,224 Wh counted of 1,113 Wh. I first blamed the
  checkpoint for all of those runs. A site whose serial number another has had now gets no such energy, and its earnings state that uncertainty.
  Without a serial number the double count remains, within `across_restarts`.
- *If both restarted,* the one that had withheld its registers could win the election, and hand over what the other had reported: 4,725 Wh of 3,056 Wh with
  refused writes. A boot that continues its meter epoch now enters as the older one, and the same run counts 3,054 Wh.

Still open: if the first controller dies 5 s after a second starts in a blackout, both count that overlap (189 Wh).

## Sharing without a serial number

The serial number was wrong in both directions on real processes, with a blackout of 667 Wh in a downtime. With a blank one, two sites of one
inverter counted it twice. With an equal placeholder, two sites of two inverters lost it. The energy now needs no serial number:

- *In turn:* the registers identify the inverter. A gap is unknown if it contains a whole run of another site, in time and in both registers.
  Containing only the run's start was rejected by reasoning: equal sites that restart together would match.
- *Together:* a site that renews with a conflict and an invalid meter is marked, so it gets no energy across restarts.

For the reserve, two sites that were leased together for 30 s without that mark have distinct inverters. A list of placeholders is never complete.

Three ideas for the interim host were rejected by reasoning, and not built. Withholding a new boot's blackout for 30 s misses commanded energy, and delays
every start. Ending the epoch after 10 s turns exact energy into an estimate at every only controller. The timer register has too few values to
identify its last writer.

## The interim host

The second of those ideas was built after all, because an estimate that is labelled is better than an exact value that can be wrong. A new
host withholds a discharge for at least 10 s, so a checkpoint of at most that age cannot have missed one. After a downtime of 14 s the two
hosts had counted 6,093 Wh of 5,543 Wh. They now stay within the meter for each downtime from 2 to 35 s. The center puts the energy between
the two epochs into `across_restarts`, or omits it if the interim host's run lies within it.

The age alone was not enough. A host reports an inherited recharge from its first reading, and after 7 s both had counted 3,256 Wh of 2,901 Wh.
A charge in a downtime of over 4 s now ends the epoch too. The unit of systemd restarts a controller after 1 s, and that stays exact.
