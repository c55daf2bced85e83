# An unrelated change ended a curtailment until the next plan

Found by a code review (a model), and confirmed by the test. Dispatch ignored the curtailments of a reservation with an older revision, so a
limit or a group move let a curtailed order spend an award's energy until the next reservation.

They now last until that one, and a new leader keeps the saved curtailment until its first. `TestCurtailmentOutlastsAnUnrelatedChange` shows it.
Cost: a curtailment can outlast its cause by one reservation.
