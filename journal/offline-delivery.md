# Offline delivery

## The problem

All power stopped 19.8 s after the center was lost. A call of 370 s delivered 27% of its energy through an outage of 300 s, and a blackout
of the data center is just when a utility calls. The lease must still end within 30 s, and no floor or share may move. Rule F1 puts a
timetable into the fallback. It had only been argued.

## The design

The site already states what it will do without contact (D3), and dispatch already counts that statement. So the site only had to project
its offline timetable too. Dispatch needed no change, and the first run through a regional cut delivered 99.7%.

What is new is the division into parts, in `control/offline`. These options were rejected by reasoning, and not built:

- **Extend the live setpoints to hours.** Every order, correction and slice would then rewrite hours of timetable at each site, and an outage
  in any fan-out would leave an unbounded mixture of versions.
- **Save one fraction for each site and trade,** and derive the timetable from the trade. That is smaller, but an amendment would change an
  envelope without a new version, and the bound on old versions would need every old trade.
- **A status field for the ability to follow a timetable.** It would lengthen every status of a fleet that never uses it. The flag for
  demand toggles came with the same release, and an old gateway drops both.

The leader saves absolute timetables, and only for a site that has acknowledged its previous one. So a site holds one of two versions, and
the log has both. The sum of the larger of the two is a bounded counter, and a part rises only by what that leaves. Lower, confirm, raise
then needs no phases. The counter only falls between the survey and the assignment, so a pass can be sliced into rounds.

The site cuts the timetable at the duration after its anchor, so a renewal extends it without an entry. Only the longest duration works
that way. Shorter trades end at absolute times, which move every 1% of their duration.

One weight for each site covers the whole profile: the fraction of it that the site's power and energy can carry. With too little energy, those
weights exceed the power of the fullest sites, and the first interval would be short although it is feasible. So the weights have eight
levels, each of which counts energy double, and the first sufficient level applies.

## What the checks found

A property test is the model: random amendments, cuts, charges and acknowledgements between passes. The simulation's profile `offline` checks
the same bound against the envelopes that sites truly hold.

- **A call's catch-up entered the parts,** in at least 30 of 200 seeds, as an excess of 2%. A silent site cannot learn that the call has caught up, so
  parts now follow only the called power and duration.
- **A part could extend without headroom,** in 2 of 150 seeds. A site counted at its highest power in a slot, and I took that for a licence to
  hold it throughout the slot. When a boundary moved, two sites were then high at once. My first model had fixed trades, and missed it.
- **Counting a silent site only until its own end was unsafe,** which I found by reading. Its next renewal revives the whole saved timetable.
  It now counts in full until an entry releases it.
- **A cut region's own sale was reported at risk** while it was being delivered. The reservation now subtracts the silent sites' parts.
- **The first pass was quadratic in the slots:** 8.7 s for 250,000 sites and 48 intervals. A cursor made it 1.7 s.

Both checkers excused a stop without evidence only until the end of the lease, and so failed 3 seeds in which a controller had died in a cut.
That cost is inherent in F1. The excuse now lasts until the site's timetable ends, and is bounded by that timetable. Without offline trades it is unchanged.

After those fixes, 1 of 200 seeds failed: a call suspends a region's sale for 5.6 s after a controller's silent crash. With every duration
set to zero, 2 of 150 seeds of the same profile miss a target.

Without an offline trade, 18 seeds of two profiles had the same log digests and event counts before and after the change.

## Review

A second model ran 9 sites as processes. A sale of 31.7 kWh went through an outage, a cut, a stop, a restart and an amendment, and each interval
was within 0.1%. A call went through a cut, a stop and its end. Settlement's ranges held the true energy during the cut, and its totals matched afterwards.
With a6bdb883 as a gateway and as a controller, the other sites took the whole sale. A rolling upgrade refused a duration until its last voter.

- **A silent site could move to another region with its part.** Its former region would have delivered that part again. The edit is now refused.
- **After a restore, `zephra offline` showed no site** while three delivered. It now counts the unreached ones, and a schedule or call names them.
  Their ranges span the rated power for 4 hours, also in a fleet without offline trades, because the lost entries may hold the first one.
- **The longer excuse went beyond F1** in two ways. The history checker kept the power of the ended lease, orders included, for the whole timetable. The
  simulation kept the end of every timetable that a site had ever held. Both are removed. The history checker still bounds a part by its timetable's
  extremes, because the history lacks its steps.
- [The stop's answers](operator-stop.md#review) omitted several timetables.

## Evidence that a part has ended

A part was delivered twice, for up to 4 hours, in two cases. A node took its own dismissal of a site for evidence, although a cut can lose that
message. And it took any close without a notice for a kill, although a failing proxy sends the same. Under a lease both errors end within 21 s.

| Option | Result |
| --- | --- |
| The site ends its timetable when its connection is closed | A killed center closes it too, and that outage is the purpose of the timetable. |
| No close is evidence | Never twice, but every kill costs the part, also where the close is true evidence. |
| Distrust only a site with the setting `proxy` | It misses a load balancer in front of the nodes, which no site knows of. |
| Trust a close only if both ends see the same source address | Chosen. It needs no setting. A NAT looks like a proxy, so a kill behind one costs the part until the restart. |

The node decides, because it knows which envelopes it sent, and so no record between nodes changes. An unproven end counts as a cut. A reset is never
proof, because a firewall that rejects a connection forges it. A controller that exits says so. A dismissed site dials again at once, and its Hello
says that it holds no timetable, which confirms the dismissal without a new message. The close of a spare connection no longer counts for a site with
a part. A proxy that keeps the site's source address is still taken for the site. Sites without a timetable keep the faster, weaker evidence.

`offline_evidence_test.go` in the simulation has each case, and the mutants remove each rule. The history checker now takes a kill behind a proxy
for a stop without evidence, only if the site held a timetable. With 32 sites as processes, a kill of a region with direct connections
left a sale off target for 0.01 s. Behind the fault proxy, the sale lacked those parts until the restart.

## A call's energy without registers

Two of the first 350 seeds of `limits` delivered 10% and 14% too much of a call, to catch up on energy that offline parts had delivered.
Scripts in `offline_call_outage_test.go` reproduce two causes.

**The center is down before the call's first checkpoint.** The new leader inherited no registers, counted nothing for the outage, and extended the call by the most that it may.

| Option | Delivered of a call of 70 s | The same, if a region restarts in the outage |
| --- | ---: | ---: |
| Count nothing | 108.1% | 100.8% |
| Save registers before the start | Not built. The outage can begin hours earlier, and the registers would then mix the call with peak shaving and sales. | |
| Count each part as far as the first sample shows it | 101.4% | 93.9% |
| **Count each part as far as its site's first status shows it** | 101.4% | 100.8% |

The third row failed because the first sample precedes the reconnects of most sites. Each call runs 1 s longer, which is the remaining 1.4%.
The fourth first counted a site that had yet to return at its whole part. When that proved wrong, the call made up the difference with up to twice its power,
which seed 22 of `limits` found. A site now counts only once it has returned.

**A site is retired in a cut.** It confirms its dismissal when the link returns, and sends no further register. Its record then stated 0 W from its last
status on, so the call lost the energy of the whole cut, and delivered 105.5%. A dismissed site now keeps the energy at which it was counted.
An earlier script missed this, because it retired sites that were in contact.

## Two seeds

At a054e694, two of the seeds 1000 to 1199 missed a target. Later commits drew them anew, so I traced them there. Both were errors of the
tracking check, and both pass at that commit with its corrections.

- **1017.** A site with a deferred change to `stacked` stopped trading exactly at its margin, which the center computes with the registered efficiency.
  The check used the battery's true one, and so found 2.9 kWh more. My first guess, that it counted a call twice, was wrong.
- **1044.** An order yielded to a sale, whose energy balance included the recharges that the fleet offsets. When a recharging controller paused, the check
  dropped that recharge, although the battery went on charging and the center must count it (D3).

At 08384416 one seed of that range fails, 1162: an order stops beside a call while a raised commitment has no shares. A call defers those shares, and
before a later sale the plan holds free charge for them. Under `overlapping` they fill the clients' reserves first, so the plan now credits that room.
Under `stacked` the order rightly yields, and the tracking check would report it, because its spare energy omits a commitment that was raised during a call.

## Left out

- A part ignores the client's demand limit. Keeping the limit would add each site's peak shaving to a sale, and block a purchase. The weights
  could prefer sites with room under their limits.
- A call is exempt from D5's rule that it never depends on a site that fell silent before it began, if that site has a part. Otherwise an announced
  call would get that part twice.
- Admission and `zephra capability` count no silent site's part, so they offer too little during a cut.
