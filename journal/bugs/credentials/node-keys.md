# Sites and operators accept the key of a removed node (ended by a replacement of the authority)

ID: a-m-9

Found by reviews (a-m 9, n-z 8). They checked only the certificate authority, and each node can renew its own certificate.

**Fix.** A recovery rewrites both profiles anyway, and now adds `min_node_id`. The client compares it with the name in the
certificate that the root signed, which a node cannot change. `TestOperatorRefusesTheKeyOfANodeThatARecoveryRemoved` failed
without it. The cost is that an earlier `zephra` cannot read such a profile.

**Second fix.** The root signs the recovery epoch in each node's certificate. A site or a profile that completes a handshake with a later epoch now saves it, and
refuses earlier nodes. No node's key can raise it, and a site ignores an epoch of another root. Tests: `TestSiteThatHasReachedARecoveredClusterRefusesEarlierNodes`
and `TestProfileThatHasReachedARecoveredClusterRefusesEarlierNodes`. The cost is one write of each such file for each recovery, and that a site which has
reached a rehearsal refuses the real cluster even after a restart.

**Open for `cluster remove` and `replace`** (`TestKnownIssueOperatorRefusesTheKeyOfARemovedNode`). No root signs that removal. These designs were weighed, and not built:

| A client saves a list of removed nodes | Why not |
| --- | --- |
| From any node | One stolen key could list all the others. That locks sites out for good, also against a replacement of the authority. |
| That two voters have signed | Two retired disks do the same. It needs a new exchange between nodes, and a new message to sites. |
| That the root has signed | It needs the cluster directory and a pass over all sites, as a replacement does, and does nothing for browsers. |

**A limit** for browsers, and for a client without contact since the removal. A client that reaches only the stolen key has
the same files and messages as before the removal, so no signed membership can help it. Node certificates that expire and that
only a quorum renews would bound the time, but a cluster that was down for longer could not start. The remedy is a
[replacement of the authority](../../authority-replacement.md), which needs no restart and no enrollment.
`TestOperatorRefusesTheKeyOfARemovedNodeAfterAReplacement` adds it to the steps of the test that was expected to fail, and
`TestReplacementEndsTheTrustInARemovedNode` shows it for sites.
