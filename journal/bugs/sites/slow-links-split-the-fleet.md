# Sites on slow links split the fleet between two reports

- **Found by** a developer (a model), who [traced](../../renewal-slack.md#small-fleets) a scripted simulation that failed with the renewals of a large fleet.
- **How it showed.** With a round trip of 2.4 s at over 10% of the sites, a lowering was refused for a split, although every site reported on time.
- **Cause.** A Receipt that takes over 2 s arrives after the site's next report, so the report after that echoes it. The site's contact is then 6 s old, give or take the jitter,
  just before each report, and that is the timeout. The acknowledgement of an envelope often hid this. A large fleet's renewals travel with the Receipts, and so do not.
- **Fix.** A site with a round trip of over 1 s is out of contact only after 7 s. A lowering still needs its fresh answer (E5).
- **What failed.** Extending `IsReachable` itself renewed such sites up to 7 s after their contact, which the simulation's check of L6 refused. A Status in answer to each late
  Receipt was not built, because it would add to the load of a late node.
- **Test.** `TestSlowSitesNeverSplitTheFleet`. All `TestSlowSites` tests now also run with the rules of a large fleet.
- **Real processes.** With 20 sites and 222 reserve changes, one run had 1 false split before the fix, and one had none after it. Both missed the final convergence, because
  such a site is still shown as unreachable for a moment before a report, and its newest reading is not yet stored.
- **Cost.** The cut of such a site shows 1 s later in the status and the alarms.
