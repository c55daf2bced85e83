# Sites of a lost zone took each other's descriptors

- **Found by:** an independent tester (a model), once at 250,000 real sites.
- **Symptom:** 67,000 sites fell back, although the other gateways had room.
- **Cause:** Inferred: each site dialled further nodes while it waited at its watcher, and those connections filled the limit.
- **Fix:** A site [waits at its watcher](../../zone-loss.md), and a gateway accepts 5% more connections.
- **Test:** `TestSiteWaitsAtItsWatcherAfterTheLossOfItsNode` and `TestOnlyALargeGatewayAcceptsConnectionsBeyondItsCapacity`.
- **Left:** 4 of 12,000 sites fell back in one of three runs, and the whole fix has not run at 250,000 sites.
- **Cost:** If the watcher freezes too, its sites lose up to 7 s.
