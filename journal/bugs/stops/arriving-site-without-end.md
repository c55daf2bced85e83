# A stop omitted the setpoints of a site that joined it later

Found by an independent tester (a model). A silent site was moved into a group that had long been stopped. It was listed
as only recharging, and discharged for 18 s more. An accepted clock step had the same effect.

The end was counted from the time of the stop, which no step moves. Each site now saves the anchor of its last envelope
without a stop. Shown by `TestStopStatesTheLeaseOfASiteThatArrivesLater` and
`TestStopStatesTheLeaseOfASilentSiteAfterAClockStep`.

Cost: one more time for each site.
