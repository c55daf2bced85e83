# A gateway holds only its own sites

## The problem

A gateway was a diskless copy of the control state. It restored the whole snapshot, which cost a voter 2.2 s for each
gateway at 100,000 sites, and it applied every entry. The voters' output for one order was therefore the size of the entry
times the number of gateways: about 64 MB at 500,000 sites and 32 gateways. Adding machines made it worse.

## Options

| Option | Why not |
| --- | --- |
| Filter each log entry by site, and apply the rest on the gateway | An envelope also depends on the ledger, terms, plans and settings, so the gateway would need a second, partial `Apply`. |
| Send the whole envelope of each changed site | Simple, but several times the entry's size for an order. |
| Let `Apply` say which fields it changed | No copy on the voter, but every new rule could forget a field. |
| **Compare each new envelope with the one last sent** | Chosen. It does not depend on the log's format, and any difference that it cannot code sends the whole site. |

Only the last was built. A test changes each field of `lease.Envelope` by reflection, so a new field cannot be missed.

**Transport.** The old observer used a stream, whose reconnection logic the simulation could not drive. The feed uses the
peer transport's lossy messages with sequence numbers. Both sides are then pure, and the connections to all voters are
already open when one fails. A gateway polls every voter each 100 ms, so it moves only to one that has just answered.

**Gaps.** There is no replay buffer. After any gap the gateway asks a voter for all of its sites again, which is the same
code as admission. It first waits until that voter has applied all that the gateway has seen. Otherwise a lagging voter
could readmit a revoked key. Until a site's new answer arrives, the gateway admits no connection for it.

**Admission.** `AdmitSite` returns "pending" for an unknown site, and the session joins the list in which a Hello already
waited for a quorum. Questions are batched for 1 ms. A sweep each second drops the sites that have left, and stops the
envelopes of those that hold only a spare connection. The feed thus needs no call from the sessions when one ends.

## Measurements

`go test ./internal/center/feed -run '^$' -bench .` with 250,000 sites, 3 voters and 18 gateways, on 3 processors of a
shared, busy machine. The sites of each gateway are interleaved with all others, which is the worst case for the cache.

| Three runs | Step of all sites | Renewal of all sites |
| --- | --- | --- |
| Bytes for each site | 3.9 | 3.9 |
| One voter, for its 83,000 sites | 8.9, 13.7, 13.4 ms | 9.0, 8.1, 10.2 ms |
| One gateway, for its 13,900 sites | 3.4, 3.4, 3.7 ms | 3.3, 2.8, 3.8 ms |

A step used 24 ms of the voter's CPU. Each gateway's part is encoded on its own goroutine and sent in pieces of 2,048
sites, so the first envelopes leave long before those times. Asking for 13,900 sites again took 40, 48 and 72 ms on both
sides together, which is at least 190,000 admissions a second. With 4,000 sites on real processes, a restarted gateway
served 8 ms after its start.

Over half of the gateway's time is the map from site index to site. A slice over the whole fleet would save at most 2 ms
of an order's second, and make a gateway's memory grow with the fleet, so it was not tried.

By estimate, the voter's roofline is memory: about 1 KB of rows and copies for each site, so 83,000 sites need 8 ms of one core at
10 GB/s. The old design was not measured again.

## In the simulation

Every third seed outside the `market` profile has one to three gateways, which crash, pause and are cut from some or all
voters. In those seeds each envelope that a site applies is compared with the one that its entry saved. The first 900
seeds found no violation of a promise. With `-tracking`, 3 of the 300 seeds with gateways failed, and 4 of the other 600.

- Seed 123: a gateway followed a voter in a minority of two, which claimed a quorum for 3.3 s, so its sites got no
  envelope for that long. The old observer had the same rule. A gateway now leaves a voter 200 ms after another has
  reported a leader of a later term.
- Seed 30 (a site cut off before a power loss of all voters) and seed 504 (an order not delivered beside a recharge) were
  not traced to a cause.
