# After a cut, a backlog waited for up to a minute in a stalled stream

- **Found:** In runs of 250,000 real sites, the last backlog took 29, 60 and 86 s, against 15 to 22 s at aedc7887.
- **Cause:** A site of a large fleet keeps its connection through a cut. If either end has written to it in the cut, TCP stalls that direction for about as long again. The site noticed that only after a minute.
- **Fix:** A resumed session whose backlog has no answer for 18 s is replaced. [The journal](../../returning-sites.md#late-backlogs) has the options and the figures.
- **Test:** `TestSiteOfALargeFleetStoresItsBacklogBesideAStalledStream`, and `benchmarks/stalled-streams.yaml`.
- **Cost:** A handshake for each such site.
