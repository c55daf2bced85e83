# Admission and warnings ignored a pending move

Found by an independent tester (a model). A sale of 300 kW was accepted just after its sites had been moved away, and
got 100 kW. A move's answer omitted the sale that it endangered, or named one that it repaired.

The supply had the present groups. It now has each site's next group and limits, and a site in contact moves with its
next report. Shown by `TestAdmissionCountsAMovingSiteInItsNextGroup` and
`TestAdmissionCountsAMovingSiteUnderItsNextLimits`.

Cost: a sale that starts at once can lack an arriving site until that has moved.
