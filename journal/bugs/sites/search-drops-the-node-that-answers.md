# A site of a large fleet dropped the only node that it could reach, and fell back

- **Found:** By `minute` seeds 867 and 1158 with `-large-fleet-rules`, in which the sites could reach one node of eight.
- **Cause:** At its first TCP connection after a silence, a site closes that connection and waits 1.4 s for its [suspended session](../../returning-sites.md). The search then went on with the next node, so it
  came back to the working one only after all others, and the lease had ended.
- **Fix:** After that wait, the search continues at the node that has answered.
- **Test:** `TestSiteOfALargeFleetKeepsItsLeaseAtTheOnlyNodeThatItCanReach`.
- **Cost:** None. The search still tries only about ten nodes within a lease.
