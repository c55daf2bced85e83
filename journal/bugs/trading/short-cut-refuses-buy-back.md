# A short cut refused a buy-back

- **Found by** an independent tester (a model), as a regression of [an earlier fix](opposite-schedule-accepted-during-a-stop.md).
- **How it showed.** A region's controllers were silent for 8 s, and a purchase that reduced its sale for the next day was refused.
- **Cause.** `findUnreachableInterval` took a scope without a site in the supply for one that cannot run, and the supply omits silent sites.
- **Fix.** A site that is silent within its lease counts as able there. It still adds no power or energy to the supply.
- **Test.** `TestCutRefusesNoBuyBackUntilTheLeasesExpire`.
