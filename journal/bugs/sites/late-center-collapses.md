# A center that was late once stayed late

- **Found by:** a run of 250,000 real sites without a fault.
- **Symptom:** After one envelope for every site, 110,000 sites lost their leases, and the center did not recover.
- **Cause:** Gateways read retries and refused dials, and answered almost nothing. The sites then filled the voters.
- **Fix:** [Eight changes](../../gateway-collapse.md) at the node and the site.
- **Test:** `TestOverloadedLoopAnswersBeforeItReadsAgain`, `TestLongPassAdmitsMoreSitesUnlessTheNodeIsOverloadedOrFull` and `TestSiteOfALargeFleetKeepsASessionThatGetsNoReceipt`.
- **Cost:** A site that cannot reach its own node, while the voters can, searches up to 4 s later.
