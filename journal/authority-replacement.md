# Replacing the authority on a running fleet

## The problem

Each node is an intermediate authority for 20 years. A site or a profile that reached only a removed node's key could not tell
it from the center. The remedy was a restore and a visit to every site. [The manual](../docs/authority.md) has the result.

## The decisions

Each was decided by argument. Only the chosen option was built.

| Question | Options | Choice |
| --- | --- | --- |
| How does trust in one key end? | A revocation list that the root signs is smaller, but browsers and curl would not fetch it, and it does not renew an expiring root. | A new root. |
| How does a site know the new root? | TLS does not prove it: the removed key passes that check, and could install a root of its own for good. | The previous root certifies the new root's key ("new with old" of RFC 4210), and the new root signs the history and the phase, as in TUF. |
| Where is the state? | In the control log, a restore of an old backup would return to a root that the sites have dropped, and gateways have no disk for it. | In each node's certificate file, and in `ca-key.pem`. Nodes pass the signed document on. No entry and no cluster version changed. |
| Which file holds a site's trust? | `ca_file` can be shared or read-only, and two files cannot change in one rename. | A PEM block in the certificate file. |
| Do nodes get new keys? | That needs a request and an answer for each node, or private keys in transit. A present node's key is not the one in doubt. | The new root certifies the same keys. |
| Which nodes are certified? | The leader's list arrives over TLS, so the removed key could add itself. | The operator states the IDs, and the command checks each certificate against the previous root. |
| How does a site confirm? | A field in each report costs bytes for ever. | Hello states the generation from before its handshake, and the site moves after a renewal. That also closes its connections under the previous root. |
| Is a confirmation saved? | An entry for each site would let `finish` count offline sites. | No. A site that no running node has heard from is pending, which errs toward waiting. |

## What the first design missed

- A node's issuer certificate is also a CA certificate that the root has signed. Without a check of its kind, the removed node
  could present it as the endorsement of a root for its own key.
- Anybody can certify a public key, so anybody can prepend a root to the history. The newest root therefore signs all of them.
- The roots have a path length of 1, and Go counts a self-issued certificate against it. So the endorsement cannot serve Go as an
  intermediate, and a node presents its issuer twice, once from each root. OpenSSL follows only the first of those, but does not
  count the endorsement. The chain has all three, and both libraries accept it under either root.
- A site with an offline certificate keeps that as proof that the root, and not just a node, has admitted its key. Without the
  replaced roots, the next recovery would have refused every such site.
- `secret.key` derives from the root's key. A successor carries it, so OpenADR's saved secret stays readable.
- A failed move was repeated after 30 s. A site that renewed at a node one second behind, and then dialed the removed gateway, stayed
  pending for a minute, and a test timed out. The delay now doubles from 1 s.

## What a review on real processes found

| Finding | Change |
| --- | --- |
| A voter that lost its disk and was installed from `cluster/node-2` again could not connect after `finish`. After a power loss that could cost the quorum, which `cluster replace` needs. | `replace` and `finish` update the directory's copies, with the certificate that each node reports. |
| A new offline certificate overwrote the site's only record of the new root, and its `ca_file` has the previous one. | The certificate includes the replacement. |
| `finish` with a profile of the previous root succeeded, and locked that profile out. | It is refused. |
| `authority trust` deleted the other certificates of a `ca_file`. | Only this cluster's roots are replaced. |
| A controller that is downgraded to a6bdb883 after `finish` cannot connect, nor can a `zephra console` from before `replace`. | The manual has both steps. |

These needed no change: a voter that was down during `replace`, a gateway that the leader did not know, sites that enrolled in `preparing` and
`switching` or were killed between them, a voter's replacement in `switching`, OpenADR on that voter, steps that were repeated or out of order, another
cluster's directory and an earlier copy, a restore in the second replacement's `switching`, and the steps for a lost key.

The scenario action creates the successor before the run, so that the run's clients trust both roots and the client needs no
way to change its roots. The action excuses nothing in the checker: the ordinary check of renewals finds a lost lease.

## What was run

| Run, on two shared cores | Result |
| --- | --- |
| `TestAuthorityIsReplacedThroughALeaderCrashAndARestore` | No site falls back. A backup from before the replacement restores in `switching` and in `finished`. |
| `scenarios/small/standby-call.yaml`, with `replace` at the start of the call | All 40 sites had switched 5 s later. The checker found no violation. |
| `scenarios/small/steady.yaml` with 1,000 sites, 2% of them offline, once with `replace` and once without | 989 had switched after 46 s. No violation. Off target for 2.6 s and 2.3 s; the worst of 58 orders settled in 1.9 s and 0.9 s. |
| A rolling upgrade from a6bdb883, with one controller of that release | `replace` is refused until every node is upgraded. That controller works, enrolls again, stays pending, and switches after its upgrade. curl and Python accept either root until `finish`. |

No larger fleet was run. At 20 sites a second and node, 250,000 sites on 16 gateways would take 13 minutes.

## Not covered

The deterministic simulation has no TLS, so it has no action for this. Mutants with scripted detectors cover the rules.
A client that never switches, such as a browser whose owner keeps the previous root, still trusts the removed key.
