# Starting from state that is older than the sites'

## Problem

A backup lacks later raises. An envelope is a site's whole state, so the first one in a higher epoch would lower every floor
raised since, without E5 or E3. Zeroing `confirmed` does not prevent that.

## Floors

| Option | Result |
| --- | --- |
| The site keeps the maximum across an epoch (reasoned only) | The ledger never learns it, so nothing can release it, and a restart forgets it. |
| Every status carries the floors (reasoned only) | Four more integers in each acknowledgement of an order. |
| Chosen: a status carries them until the connection's first applied envelope | One byte otherwise. The ledger refuses to renew a row before it has adopted them. |

Adoption alone is not enough. The commitment is old too, so the allocator sees a surplus and releases it, correctly by E3 and
wrongly by the contract. Share lowerings therefore wait until an operator sets the commitment. A restarted site knows no floors,
so its whole charge is kept. Removing any one of these three rules fails `TestRestoredStateLowersNothingWithoutEvidence`.

## Epoch and identity

"The backup's epoch plus one" repeats when a backup is restored twice, and sites would ignore the second cluster. The clock alone
can step back, and a counter file can be an old copy. The epoch is the maximum of all three. Raising it automatically to any epoch that
a site reports was rejected: two surviving clusters would raise it in turn without end.

Recovered nodes get new IDs. With the old ones, a returning node with a higher term could overwrite the recovered log. Peer
connections already check the ID in the certificate, so new IDs isolate the clusters with no protocol change.

Forced recovery and restore differ only in how they read the two logs. The first includes the uncommitted
suffix, because the commit index is saved lazily.

Telemetry is keyed by site index, and can hold an index that the control state lacks. A recovery fills those indexes with retired sites.
Backups first avoided that case by taking telemetry before the control state. A change decided between the two then had no audit record, so the order is now reversed.

## Measured

With 40 sites, all were leased and the commitment was enforced 0.7 to 1.7 s after the new nodes started (11 recoveries).

## The resulting state

The recovery epoch is above the data's epoch, above the last one in `issued.yaml`, and at least the Unix time.

Changes and confirmed readings that the source lacks are lost. The new cluster therefore starts like this:

| State | After recovery |
| --- | --- |
| Confirmed shares and leases | Zero and expired, until each site acknowledges a new envelope |
| A site's floors | The higher of the saved ones and those that it reports, before its first envelope |
| A site that has restarted, and so forgot its floors | Its share covers all its charge above the saved base. A client reserve that only the lost data held is gone. |
| Shares | None is lowered until the commitment is set again, which needs E5. E3 and E5 then release the surplus. |
| Open orders, schedules and signals, a running rebalance | Cancelled. A site that has not reconnected keeps its setpoint at most until its lease ends. |
| A site that the source lacks | Refused, and keeps its floors in fallback. When it is added again and connects, they are adopted too. Any readings of it stay under a retired site named `lost-...`. |

These tests run real processes under load, with 40 sites.

```sh
go test ./internal/simulation/runner -run 'RollingRestart|ClusterCommands|FleetSurvives'
bin/zephra sim run scenarios/small/replica-disks.yaml --output out
```
