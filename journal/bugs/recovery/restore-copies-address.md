# A recovery copied one gateway's public address to every node

Found by a model tester (tools-13). All sites then moved to that gateway.

`IssueCluster` did not clear `public_site_address` of its template. `TestRecoveredNodesHaveNoPublicSiteAddressOfTheTemplate`
shows it, and the tester's script passes. No cost.
