# A site left service with the released energy of a call (fixes10c-2)

**Found.** A model tester took a site out of service during a call for the whole commitment. With six sites on real
processes, the call delivered 582 of 675 kWh. It now delivers all of it.

**Cause.** Draining waited only for the site's share, which the call had released.

**Fix.** The site stays `draining`, and serves the calls, while they may have released energy there.

**Rejected.** A refusal, as for a retirement, would miss a site that began to drain before the call.

**Test.** `TestDrainingSiteDeliversTheReleaseOfACall`.

**Cost.** Work on such a site waits until the calls have ended. That was already so for a site that kept a part of its share.
The rule is part of [cluster version 5](../../../docs/formats.md#the-cluster-version).
