# A sale during a refill or a pending commitment got nothing

ID: core6-3

**Found.** A model tester sold 80% of the offer while regions charged at different rates. The sale got 0 of 241 kW.

**Cause.** The model gave each site a fixed part of the missing commitment, and offered what a fast site charged beyond
that. Shares take the charge of every site until the commitment is complete.

**Fix.** `placePending` divides the missing energy by charging power. After a call that is still open, a sale of the fleet
must fit beside what the slow sites lack of their refill.

**Test.** `TestOfferIsDeliveredWhileUnequalSitesChargeForTheCommitment`. The script's four variants are now offered nothing.

**Cost.** Smaller offers during a refill. The division assumes the present loads, and ignores demand limits.
