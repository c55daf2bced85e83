# Sites and operators accept the key of a removed node (open)

Found by reviews (a-m 9, n-z 8). They check only the certificate authority, and each node can renew its own certificate.

Not fixed, and no code was tried. They would need a signed membership that a removed node cannot withhold, or node
certificates that expire and that only a quorum renews. The first fails for a client that reaches only the stolen key.
With the second, a cluster that was down for longer than their lifetime could not start. Replacing the authority remains
the remedy. `TestKnownIssueOperatorRefusesTheKeyOfARemovedNode` is expected to fail.
