# A site that joined a raised region was not raised, without a word

ID: console-14

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** It stayed at 11.7% while the raise of 35% said Ready.
- **Cause:** A raise keeps the sites of its start.
- **Fix:** Moving or adding a site warns of each open raise that misses it, also on the command line.
- **Test:** `TestRaiseWarnsOfAnExcessAndOfSitesThatItMisses`.
- **Rejected or left:** Extending the raise would let an edit take capacity from the commitment. A raise does not record
  whether it named the fleet, so a raise of exactly the oldest sites also warns.
- **Cost:** None.
