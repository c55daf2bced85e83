# The return from a cut saturated the gateways

- **Found by:** runs of 250,000 real sites.
- **Symptom:** The last of 75,000 sites had its lease after 14 to 25 s.
- **Cause:** Each site opened a needless TCP connection at once, and made a handshake within 16 s.
- **Fix:** [Datagrams find the end of the cut](../../returning-sites.md#no-handshake-after-a-cut), and the stream stays usable.
- **Test:** `TestSiteOfALargeFleetDialsRarelyAndLeavesItsStreamIdleInALongCut`.
- **Cost:** A site that cannot resume returns up to 6 s later. A failure of UDP in a session delays a renewal.
