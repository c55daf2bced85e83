# Credentials that outlive their revocation

## Problem

On five replicas we took a backup, revoked a token and a site, and restored. The token placed an order, and the site was leased and counted toward the commitment.
The key of a replaced node, and that of a node from before the restore, each ran as a gateway and received the whole control state.
From the code, such a key could also send statuses and readings and certify a key for any site that had not enrolled. After a restore its Raft messages were accepted too.

## API tokens

| Option | Result |
| --- | --- |
| A revocation list in the cluster directory | Reasoned only. Anyone can revoke through the API, from any machine, so the list is incomplete |
| The operator names the tokens to revoke again | Reasoned only. A forgotten one stays valid |
| Revoke all, issue two new ones, and let the operator name those to keep | Chosen. A forgotten one fails closed, and there are few |

## Node keys

The membership already lists removed IDs. Streams, status batches and telemetry batches now check that list, and a recovery puts every earlier ID on it.
Raft messages still get one reply, from which a removed node learns that it must exit. Connections that are open at the removal are not closed: until then the key had a vote.

Refusing every certificate that a removed node issued would disconnect a fifth of the fleet at each replacement. An enrolled key is pinned in the log, so its
issuer does not matter. Only unenrolled sites need the check. Our first rule would have locked out sites with offline certificates, which never enroll and are renewed
by a node after four months. A renewal therefore appends the root's original certificate for that key, and that overrides the issuer.

Sites and operators still trust any node certificate. A list at each site would have to be on its disk, which S3 does not trust. The remedy for a theft is a new CA,
which needed no code: we replaced the two CA files, restored, and enrolled the sites again.

## Site keys

Revoking all of them means work on 4,000 controllers during an outage. Holding all sites out until an operator confirms recovers no information either.
A key enrolled after the backup is now refused, by the issuer rule. For a key that the backup holds, nothing in the data tells a revoked one from a valid one.
Every node therefore logs each change of a site's key with its index, and `--revoke-site` applies that list before the first node starts.
Without those logs or a later backup, such a key works again.
