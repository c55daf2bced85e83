# Exports timed out across zones, and blamed the majority

Found by an independent tester (a model). With 30 ms between the voters, an export of 500 sites always failed with
"no majority of replicas", while orders were saved.

Each page of each site waited for its own read index. `VisitAllPages` waits once for a request. Every timeout had that
text; it now names the majority only while the node has none. A query of the energy plan returns at its deadline, and
says so. `TestExportWaitsOnceForAMajority` and `TestTimeoutDoesNotBlameThePresentMajority` show it. No cost.
