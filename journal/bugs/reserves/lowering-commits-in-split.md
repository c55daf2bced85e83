# A lowering in flight took effect 20 s into a split

- **Found by** an independent tester (a model). An outage separated the voters and cut off half of the sites. When only the
  voters' links returned, client reserves fell. The deterministic simulation showed the same for shares and a call's release.
- **Cause.** An entry's evidence was compared only with the entry's own term, and a later term committed it.
- **Fix.** The sites of a node that applies evidence late [keep their floors](../../lowering-in-flight.md) until newer evidence.
- **Test.** `TestLoweringInFlightWaitsForTheEndOfASplit`, with and without gateways.
- **Cost.** After an outage of over 1.5 s or a restart, a lower floor that a site has missed takes one more contact check.
  Grants, statuses and the feed have one more flag each.
