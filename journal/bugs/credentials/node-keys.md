# Sites and operators accept the key of a removed node (ended by a replacement of the authority)

ID: a-m-9

Found by reviews (a-m 9, n-z 8). They checked only the certificate authority, and each node can renew its own certificate.

**Fix.** A recovery rewrites both profiles anyway, and now adds `min_node_id`. The client compares it with the name in the
certificate that the root signed, which a node cannot change. `TestOperatorRefusesTheKeyOfANodeThatARecoveryRemoved` failed
without it. The cost is that an earlier `zephra` cannot read such a profile.

**A limit** for sites, browsers, other copies of a profile, and `cluster remove`. A client that reaches only the stolen key has
the same files and messages as before the removal, so no signed membership can help it. Node certificates that expire and that
only a quorum renews would bound the time, but a cluster that was down for longer could not start. The remedy is a
[replacement of the authority](../../authority-replacement.md), which needs no restart and no enrollment.
`TestOperatorRefusesTheKeyOfARemovedNodeAfterAReplacement` adds it to the steps of the test that was expected to fail, and
`TestReplacementEndsTheTrustInARemovedNode` shows it for sites.
