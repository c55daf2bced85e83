# A recovery dropped the share of a restarted site with a battery fault

Found by a model tester (ops2-2). Reproduced on real processes: a share of 271 kWh, which the backup lacked, became zero.

A restarted site has forgotten its floors, so the recovery keeps the energy that it holds. A fault makes it report none.
The leader now takes its charge instead, and gives it no lease while the charge is unknown. Granting the largest possible
share was rejected, because the site would charge for it. `TestRecoveryKeepsTheChargeOfARestartedSiteWithAFault` shows it.

Cost: such a site shows no lease until its battery answers.
