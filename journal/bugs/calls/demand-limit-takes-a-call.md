# A demand limit in a suspended region takes a call's energy

**Found.** The simulation, in `minute` seed 3812, with no fault at the time. In a script, a call for 100 kW over 10 minutes got all
of its energy in the first half, and nothing in the second. Not run on real processes.

**Cause.** A call suspends a region's order, and `suspendCharging` keeps that region from charging. For that it removed all of
`PeakHeadroom`, also the part above 0 W. A site whose load exceeds its demand limit then had to discharge the difference, and spent
the call's release on it. A call outranks a demand limit (D1).

**Fix.** The headroom stays down to 0 W. The seed passes too.

**Test.** `TestDemandLimitInASuspendedRegionYieldsToACall`.

**Cost.** Such a site can set a new demand peak during the call, as in any other region.
