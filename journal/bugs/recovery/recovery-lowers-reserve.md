# The end of a recovered raise lowered a reserve that was set later

Found by a model tester (ops-2). With a backup from a temporary raise, a site that reported 50% fell to 10%.

The adoption compared totals, and left `TemporaryReserve` as saved. From cluster version 4, a reported reserve that is
neither the saved one nor an active raise's target becomes the regular reserve. No raised reserve is lowered before
`commitment set`. `TestRecoveryKeepsARegularReserveThatFollowedARaise` and `TestAdoptionKeepsItsEffectBeforeVersion4` show
it, and the tester's script passes.

A lost regular reserve that equals the raised level exactly cannot be told from the raise. It is held until `commitment
set`, which follows the repetition of lost changes. Cost: an ended raise is released later.
