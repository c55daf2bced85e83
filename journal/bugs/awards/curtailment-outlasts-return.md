# A curtailment lasted 5 s after the sites had returned

A lead of an independent tester (a model), and the `awards` seed 2017. When sites returned in stages, the first rise of a scope's reach started
the 5 s for which a reach is held, so the trades stayed curtailed for the later ones.

Only a fall starts that time now. `TestCurtailmentEndsAsSoonAsTheLastSitesReturn` shows it. Cost: a rising reach changes the curtailment in more steps.
