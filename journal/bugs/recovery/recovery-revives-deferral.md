# A restore revived the deferral of an ended call

Found by a model tester (ops3-4). The first envelope lowered a client reserve that the site enforced and reported.

The adoption kept the saved deferral. It now ends one that would lower the reported floors.
`TestRecoveryKeepsOnlyADeferralThatTheSiteStillHas` shows it. No cost.
