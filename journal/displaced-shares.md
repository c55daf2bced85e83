# Shares that should have moved

Six reports had one theme: the fleet charged, or kept energy locked, although free charge was in contact. Two came with a
scenario. Four were seen once, without a script, and had to be reproduced first.

## A raise keeps its displaced shares

A raise fitted into each site's charge, but not beside its share. The other regions had 0.86% of their capacity free, and the
sites recharged at 8 MW against an order of 19 MW, which got 16.4 MW for 6 s. The first 1% above a floor is a buffer that
only a deficit of the commitment could take, and a displaced share is no deficit.

A replacement now takes the buffer, after all other charge, at sites that hold no sold energy. The scenario is then off
target for 0.09 s. The other option was to count a displaced share as missing. It was not built: that path charges
against orders, which is what the fix should prevent.

## A raise is late beside a contingency

The first attempt on a demo of 60 sites, one region raised to 60%, showed nothing: the shares moved within 5 s. With three
regions raised, 12 sites recharged for up to 615 kWh each beside a contingency of 3.2 MWh, and the others had no charge
left to take their shares. A met contingency yielded only to a share that exceeded a site's *capacity*, after 30 s. A share
that exceeded its *charge* kept the contingency for as long as the recharge took, against orders and past the raise's deadline.
D1 permits that for no contingency.

| Option | Result |
| --- | --- |
| Keep the contingency | The reported bug. |
| Yield at once | Every raise would open the contingency for the seconds in which a replacement is confirmed. Not built. |
| Yield after 30 s, on the existing timer | That timer was for the whole fleet. Under continual reserve changes some share is always displaced, so it would always be overdue. Not built. |
| Yield after 10 s, with a timer for each site | Chosen. The site recharges for at most that time and one contact check. |

The ledger cannot bound this lowering by the pending part of the base: that part shrinks with each acknowledgement of the
recharge, so a bound would reject the plan of the round before. It permits any lowering at a site with a pending base down to
the commitment, from cluster version 6, and the planner takes only what the base needs. A lowering that would cross the
commitment now stops at it, where it was skipped.

## The end of a call imports against an order

A share leaves a discharging site one minute of its power, so that a later override can ramp. At the end of a call the
statuses still show the call's power, so 300 kWh of 330 were withheld, the refill looked uncovered, and its near deadline
skipped the very ramp for which that energy was kept. The fleet imported 23 MW for 0.2 s.

The withheld time is now limited to the discharge that the refill's deadline still permits. Correcting each status by the
saved setpoint was the first idea. It fails for a call that an operator ends, because the new setpoints follow one entry later.
The first test of this passed without the fix: the energy model answers every envelope at once, so it never has an old status.

## A deficit beside free charge

"0.2% short for 9.5 s after two batteries failed during a call and a blackout" did not show in 40 simulated runs of that
sequence: each deficit ended within 3 s, or no charge was free. It does show if a site falls silent between its raise and its
acknowledgement. The allocator counted that whole grant, because a silent site is never replaced (E4), and the ledger did
not count it (E1). So the deficit lasted until the site returned or expired. In a deficit, only the confirmed part now counts.
That this was the reported case is a guess.

## Surplus after a lifted export limit

Without an order the surplus is released within a minute, in all four variants tried. Under an order of 2 or 5 MW it stayed:
6.04 MWh for 5.49 MWh. The region that may export again has free charge, but the order claims it. A move frees more than it
takes, so it now takes the energy of a fleet order. It leaves a regional order's energy, and the 15 minutes at full power that
each site keeps under an order. With sites at 40 to 70% that left 5.75 MWh, and with 50 to 75% under 2% of surplus.

## One region charges from another after a call

The first guess was a preference for charging that outlived the refill. A trace showed no preference: sites that the call had
taken near their floors had a negative sustained power, because dispatch restores the 1% that lets a site add its power to
a peak. That is deliberate, and costs the losses on at most 1% of a site's capacity. It stays, is now in the manual, and a test
holds it to that bound.

## A slow region

The review found a recharge of 34 s, against 8 s at a6bdb883, with a region at a round trip of 3.5 s, and it bisected to the
first change here. It is chance. A probe waits 2 s, so such a region gives evidence only if its reports happen to coincide. In three
variants of that scenario, a6bdb883 took 8.0, 32.8 and 7.8 s, and that change 8.2, 6.7 and 34.3 s. The manual now states it.

## The checker's excuse

`site_floor` excused every recharge to a floor, so the first scenario passed with its bug. It now excludes the power of a site
whose share could have moved: the site's charge covers its base, nearly all sites are in contact, no sale or call is open,
and free charge plus the contingency cover the displaced shares for 5 s, or for 15 s if a contingency is held. The history of
a6bdb883's run of that scenario now fails with "off a feasible target for 5.958s". In 500 `minute` and 200 `market` seeds of the
fixed product it reported nothing. It remains lenient while a sale or a call is open.

## Independent review

Eight variants ran on real processes: reserve changes and raises, three kinds of contingency, a running order, a signal, churn,
a cut, slow links and a leader kill. A met contingency was given up once, when no charge was left. No share oscillated.

- **1.0 s off target at the end of a call** is no effect of load. Every call runs 1 s longer than its duration, and the figure
  counts that under a fleet order. It showed in every such run.
- **The two rules on pending bases** shared a branch of the ledger and the computation of the excess. They are now one.
- **A whole region with a round trip of 3.5 s** fails the contact check (E5), so no share is lowered, and the raised sites
  recharged for all of an order's 34 s in three runs. On a6bdb883 a check passed after 8 s in three runs. The check is unchanged,
  and why it passed there is unknown. With 1.9 s the recharge lasts 4.5 s, against 6.6 s on a6bdb883.
- **The checker reports an early replacement** if a cut of 3% of the sites begins 0.2 s before a region's reserves are raised under
  a regional contingency. It does so for a6bdb883 too. The raises appear to replace the displaced shares.
- **Two regions that expire under an order** were off target for just over 3 s in 2 of 6 runs, and in 1 of 4 on a6bdb883. The
  last site that reported before a cut always counted as having lost its Receipt, even with a round trip of 1 ms and 80 ms
  between reports. The cut is now dated half that gap later, and five runs were off target for at most 0.05 s.

## A false report of an early replacement

`zephra verify` reported an unexplained rise of shares (P2) when 3% of the sites were cut off 0.2 s before a region's reserves were raised.
The report was false: in a fleet of 100 sites, the other regions' shares rose by 4.6 MWh with the cut, and by 5.0 MWh without it.

The check knew only a share that exceeds the *capacity* beside the base of an envelope, which was 0 Wh here. The first guess was to use the charge
in place of the capacity. That explains 0.97 of the 2.97 MWh that were displaced, and a second too late: a raise waits for its shares to move, so no envelope shows
the new base until they have. The check now takes the displaced share from the request, at the time at which it was sent. A site that has been silent for
6 s explains nothing, because its row is frozen (E4).
