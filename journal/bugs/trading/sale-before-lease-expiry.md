# A sale in a split sold the charge that had to replace silent shares (trading-9)

**Found.** A model tester sold 95% of the capability 12 s into a cut. When the leases expired, the commitment took the
charge, and the sale got 1,852 of 3,573 Wh.

**Cause.** The supply left out the power and charge of silent sites, but counted their shares as lasting.

**Fix.** Admission, capability and estimates count only the shares of sites in contact.

**Failed attempt.** The reservation did so too at first. In `minute` seed 248 a site then charged against an order for
shares that had not expired (E4). With the silent shares always counted there, a model tester's sale in a cut was
admitted on a recharge that no site made, and got 43% (trade4-4). The reservation now counts them only while an order or
a signal is open, and no sale was accepted during the silence (`TestOrderYieldsToTheRechargeOfASaleThatWasAdmittedInACut`).
Only the leader knows that, so an election before the expiry loses it.

**Test.** `TestSaleLeavesTheChargeThatReplacesSilentShares`, `TestSitesChargeAheadForTheSilentSharesThatASaleWasAdmittedBeside`.

**Cost.** In a cut that the contingency does not cover, less can be sold, even if the sites then return.
