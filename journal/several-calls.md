# Several standby calls, and what they may spend

## Problem

At b11ac84 one call could be open, so a call for now was refused while one for tomorrow was announced. Other faults
showed on real processes:

| Case | At b11ac84 | Now |
| --- | --- | --- |
| Two calls in a row, with one of 20 sites silent | The second got 7.0 of 24.6 kWh | 25.0 kWh |
| Two batteries fail during a call | A reserve deficit for 31.2 s | 0.9 s |
| A call for 10 hours against 600 kWh | 920 kWh released | 600 kWh |
| A refill that needs 21 s and has 30 | 55 s | 21 s |
| A quarter of the sites is cut for 17 s of a 30 s call | 9 to 12% too much | 3.3%, which is the call's extra second |
| Ten of 24 sites keep charging for 17 s of a call | 19.0 of 23.3 kWh | 23.8 kWh |
| A blackout in a split | Dark for 70 s beside 414 kWh | The building uses all down to the maker's minimum |

The second and sixth rows of the old column were measured again, and the others come from the report of the fault.
The new column is one run each. The alternatives below were argued, and only the one that says so was built.

## Overlapping calls

Refusing a call that overlaps another is simpler, but it again loses a call for now that would run into an announced
one. Calls add up instead. A repeated request would then be delivered twice, so open calls need distinct references.
The start of a call ends the extra second of the one before, or a stepped event would have a spike at each step.

The log keeps its open calls at its end, the active ones last. Dispatch asks for the active call once for each site,
so that must not be a search.

## The limit on releases

The leader released whatever the call lacked, and could not tell a lost site from a call that is larger than the
commitment. A call now saves its **excess** over the commitment when it spends, and only a deficit beyond that is a loss.
The first version still released 800,662 of 800,000 Wh: the last sample before the sites ran empty was taken for a loss.

A call for exactly the commitment then still took its margin of 0.35 s from the contingency. These rules were tried, on a
model without losses and on simulated batteries that lose 0.17% during the call:

| What is no loss | Model, of 800,000 Wh | Simulated batteries |
| --- | --- | --- |
| Nothing | 800,358 released | Delivered |
| The margin and two samples, always | 800,000 | 1,464,987 of 1,468,746 Wh, because the real loss is never replaced |
| The margin | 800,289: a sample misses energy while the power tapers | Delivered |
| The margin, and two samples of the power that is missing | 800,000, but 800,228 in a call of 10 hours | Delivered |
| The same, with two whole samples for a call beyond the commitment, and 0.1 s of noise | 800,000 in both | 1,471,498 Wh |

The last rule stays. The margin may still come out of commitment that no call has spent. Two calls that shared the
commitment then released 800,362 Wh, because the first call's extra second looked like a loss of the second. What an ended
call delivered beyond its energy is therefore no loss either.

The cost shows on real processes: a call of 15 s for a whole commitment of 40 kWh got 39.961 kWh, and the checker failed it.
It had counted the contingency as the call's supply, against D5. It now allows 1%, and at most 0.5 s, for such a call alone.

### Self-discharge

That call still got 39,988 to 39,994 Wh in four runs, and its test requires 40,000. In the three that were traced,
40,003 Wh were released, and all sites but one ended within 2 Wh of their charge before the call. So neither the taper,
the guard band nor an early end kept the energy. The fleet's self-discharge is 1 kW, or 4 Wh in 15 s, and the rest
matches the readings' resolution of 1 Wh. A loss under 0.1 s of the power, here 267 Wh, was never replaced, because the
noise is as large.

| Option | Result |
| --- | --- |
| A lower threshold, or a comparison of charge and registers | Not built: each site loses 0.1 Wh, and reads in steps of 1 Wh |
| Replace it when the sites are empty | Not built: a site starts no discharge within its deadband, here about 37 Wh |
| A fixed allowance | Not built: a fleet without losses would release more than the commitment |
| Let sites discharge into their guard band | Not built: a site cannot tell a call from any other lowering |
| Each site states its self-discharge | 40,021 to 40,265 Wh in 16 runs |

The first release now adds the stated self-discharge for the time of the call, rounded up to a whole Wh at each site,
and the charge that a site lacks of its rest level. Free energy beyond the call's margin covers the loss first. Of the
16 runs, 14 released 40,043 to 40,048 Wh. Two released about 280 Wh more when the leader changed, although nothing was
lost, so the noise can then exceed 0.1 s. A SunSpec device states no self-discharge, so its loss during a call is still
replaced only in steps of 0.1 s.

## Silent sites

They got no credit, so that a stopped controller could not leave a call short. Most silent sites keep running, and the
call overran. They now count at their statements, like under an order. The risk moves to a frozen controller, for at
most one lease, and the meters reveal it afterwards.

Sites that keep charging for an earlier order take energy from a call. Letting the call run longer was built first,
and dropped before it ran: it delivers outside the time that the utility asked for, and delays the next trade. Making up
every shortfall with power would double the export after a long split. So only this energy is made up, at most one
lease of it, with at most twice the called power.

### Sites that were silent before the call

Forty of 120 controllers froze 5.4 s before a call of 15 MW for 12 s, while they stated 11 MW. The call got 33 of 50 kWh
with energy to spare at the other sites, and the checker reports that. Two rules were built for a site whose newest
status precedes the call. Each figure is one run.

| Rule for its stated discharge | Frozen before a call of 50 kWh | Cut off before a call of 41.7 kWh |
| --- | --- | --- |
| Count it | 32.9 kWh, a violation | 45.7 kWh |
| Leave it out of the samples, and catch up | 47.0 kWh, a violation | Not run |
| Count it as zero in dispatch too | 54.6 kWh | 72.8 kWh, and 9 MW over the target for 10 s, a violation |

Catching up fails because power that comes late first fills the order that runs beside the call. The leader gets the same
messages in both columns, so no rule on them is right in both. The first rule stays: cuts are the common fault, and
without evidence of a stop a controller is taken to be running (D3). A fix needs such evidence.

Sites that are silent already get none of a call's new power, so that is no remedy. One scenario ran with its 40 sites
paused, and again with them cut off. The call got 21.4 and 45.7 of 41.7 kWh. Any power that fills the first gap puts the
second run that far above its target for the whole call, and the sites return only after the longest overrun. This is a
stop that leaves no evidence, which the tracking check already excused. The check of calls now does too: it judges the
call as if those sites had kept their earlier discharge to the end of their leases. If they report again before the call
ends, it must run on for that energy.

### The supply

Random seeds showed two more faults. The supply left out what silent sites had stated, so one overdue report suspended
the trades beside a call. And no grant was withdrawn during a call, so a site whose charge had fallen below its share
recharged against it: 6.5 of 43.7 MW were delivered for 12 s. Both now have a rule and a test.

Of 14 failing `minute` seeds with a call, 12 passed after those and two corrections of the check. It had not counted the
energy that a call has missed as needed, and had credited a call that runs on with the charge that it displaces.

The first rule for grants also withdrew them in a split when `standby_call_in_split` was on. That broke P4 in seeds 30977
and 31104, because the setting permits only spending. Two more causes were traced. Trades waited for an ended call's
release although the contingency covered the refill (868), and one call's catch-up took another's power (31184).

Two seeds still fail. In 20739 trades stay suspended after a call that could deliver only a part of its release, and the
check sees spare energy. In 31489 a call catches up for the stated charge of a site that has stopped without evidence.

## Correcting the samples from the registers

A sample counts a silent site at its statement, and nothing corrected that while the call ran. With 3 of 8 controllers
frozen for 14 s, a call of one minute delivered 97.3% and took itself for complete. Each status now carries the site's
net register, and once a second the leader compares their sum, extended by the statements, with its samples. That call
now delivers in full. Calls are the first to gain from the difference and the last to lose, as they outrank trades.

The correction is a function of the whole difference since the call began. Saving each second's difference instead would
turn noise into a gain, because only its positive half would reach a call that runs beside an order. A threshold of 0.2 s
of the called power made an ordinary call release 6.8 kWh too much, so the threshold is the call's margin. A new leader
starts a new comparison, and leaves an earlier error to settlement. Delay and loss alone, up to 20 s and 30% on 6 of 8
sites, moved the estimate by under 0.5%, with and without the correction.

## The refill

Keeping the earliest deadline for everything would make a large call due within minutes of a small one's deadline.
An outstanding refill instead becomes a part, with the commitment that it must reach and its own deadline.
At first such a part stayed open for good, because shares follow the charge in steps of 0.1% and stopped just short.

The ramp against orders took a minute whatever the deadline. It now reaches full power by a time that is fixed when the
call ends. The fleet then charged 3.7 s longer than the checker allows, for a margin of 0.1% of capacity that keeps a site
from recharging. A site that charges anyway needs no such margin.

During a call, shares left each site a minute of its power for a ramp that never runs then. That was the 31 s deficit.

## The shortfall of an ended call

Samples need a leader, so a call that ended without a quorum looked short by all of that time. The leader now saves what
settlement meters for each ended call. Reading settlement for each request would cost a pass over the meters, and an
alarm could not use it.

## The island

Lowering the share would break P4 in a split. The share stays, and a renewal says that the island's loss is saved. The
site believes that only if the renewal's anchor is a report from the same island, so no new field identifies an island.

## Corrections after a review

- **Unequal calls.** The supply was compared with the calls over their mean time. That spreads a short lack of power over a
  long time. The deficit is now the largest of those by the end of each call, which is exact because their sum only falls.
- **An early end.** The commitment returns only after the last active call. Until then trades leave the ended call's
  unused energy alone. Raising the commitment at once would take that energy from a call that is larger than the commitment.
- **A clock step** moves a call's start, so the call also saves the period before each step, and settlement reads those.
  After a step back the periods can overlap, and that time is settled once.
- **Suspension** was saved for each call and compared for one only. A call that starts now takes over the value.

The supply of a call still has its own pass over the sites. It needs confirmed shares and contact at the instant of the
release, which the cached supply of the capability does not have. It reads only the calls' claims from the position. The
catch-up, the registers and the parts of a refill were each considered for deletion. Each is the only fix of a row
above, so they stay.

Calendar time may still slow down during a call, which can lengthen it by 1%. Forbidding that was tried, and the same
simulated call then delivered 1,467,523 Wh. The likely cause is that slowing down also corrects a fast monotonic clock.
