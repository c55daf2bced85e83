# Keys and reserves that a recovery's data cannot show

## A site key that was revoked after the backup

A backup that a revocation followed and one that none followed are the same file, so the command needs other evidence.

- **Rejected: revoking every key.** The fleet would stop until each site is enrolled by hand.
- **Rejected: refusing every recovery without a flag.** Many reproductions of earlier bugs run `cluster restore`
  without one, as users' scripts may, and an outage is the worst time to find that out.
- **A wrong guess: refusing only if the data has enrolled keys.** Most of those scripts use certificates from
  `sites issue-certificate`, but one enrolls its sites. Both kinds of key can be revoked alike, too.
- **Not built: the other sites as witnesses.** Each envelope could carry the version of the newest key change. The revoked
  key would still be admitted until an honest site connects, and the version does not say whose key it was.
- **Chosen: use all evidence that exists.** `sites revoke-certificate` and `sites retire` note the change in the cluster
  directory if their profile is there, and each recovery reads that. `--node-log` reads the nodes' logs, in place of a `jq`
  recipe. A person at a terminal must choose a flag. A script still gets only the warning.
- **Added: the earlier voters' own logs.** A recovery replays a copy of the control log of each voter whose directory is in the
  cluster directory, and compares the keys. That needs no flag and no new record, so it covers a6bdb883's data and every client.
  A file of revocations on each voter would have added a write to the apply path, and been lost with the same disks.

Without a log or a disk of any voter, the inputs are the same bytes with and without the revocation. So
[every recovery now needs a flag](bugs/credentials/recovery-admits-revoked-key-by-default.md), also in a script.
The log's index alone was not enough: after a recovery the indexes of the lost entries are used again, so lines now
state the epoch.

## A node ID that is issued twice

An outdated `issued.yaml` gives a new node the ID of an earlier one, whose key was then accepted by peers, by operators,
and as the issuer of sites' certificates.

- **Rejected: IDs from the clock.** Operators type IDs, and scripts expect the next ones.
- **Rejected: the highest ID in the data.** It lacks gateways, and every node that was added later.
- **Chosen: the recovery epoch in the certificate.** It is at least the Unix time, so no copy of the directory repeats it.
  Only the certificate that the root signed counts, because a node renews the other one itself.

`cluster add` takes the epoch from the running cluster, and not from its directory. A cluster that a6bdb883 recovered has
an epoch that its certificates do not name, and a new node with that epoch would refuse all others.

## A gateway's key

The membership already lists removed IDs, and every path checks that list. `cluster remove` now adds a gateway's ID to it,
in an entry that changes no voter. The entry carries the whole membership as before, so it needs no cluster version. The
telemetry log has its own list, which its leader copies. The cluster keeps no list of gateways, so an ID that the leader has
not seen needs `--gateway`: a typing error would otherwise look like a successful removal.

## The reserve of an earlier controller

A controller of 3c86fe0 reports only a level. If a saved raise has that level, it is either the raise's or a regular
reserve that was set later. The recovery took it for the raise's, and lost the reserve in the second case. It now keeps
the level, so a running raise becomes permanent at those sites until an operator lowers it. That costs only tradable
energy, and `awaits_commitment` names the sites. The leader fills in the regular reserve before it proposes the floors,
because only it can tell such a report from a restarted site, whose floors state no raise either.

## Independent review

On real processes, with 3 voters, a gateway and 4 sites of a6bdb883: a6bdb883 restored a backup, the nodes were upgraded one
at a time, and a new gateway joined beside the certificates without an epoch. A restore from an outdated cluster directory
then issued that gateway's ID to a voter. The sites were leased again, a further gateway joined, and the voters refused the
earlier gateway's key for its epoch. A renewal of a certificate with an epoch was only read, not run.

No default makes a script's recovery safe. A revocation through the API is saved only on the voters, and a restore must
work when all of their disks are lost. Having `zephra console` write `site-keys.log` would cover one more client, but not a
node's own console or a program. The terminal check has a flaw too: it sees only standard error, so it refuses a script that
is started at a terminal, and passes a person's command that is piped through `tee`.
