# An export limit or a retirement took released energy from a call

ID: core9-5

A model tester set a region's export limit to 0 during a call. It was saved, even in a split, and the call was 352 kWh
short.

**Cause.** The checks looked only at the shares, which the release had lowered.

**Fix.** They include the site's release. Such a change is a lowering, and is refused unless the reserve above the
commitment can replace the energy.

**Test.** `TestChangeThatMakesAReleaseUndeliverableIsRefused`.

**Cost.** The ledger does not know how much of its release a site has delivered, so a harmless change can be refused until
the calls end.
