# A shorter call duration predicts a shortfall of a sale that is delivered (fixes13d-4, open)

- **Found by** a model tester. The answer said 0.412 MW short, and the sale was settled in full.
- **Cause.** The fix of core12-7 places the part of a share that must move at the other sites, and also keeps it in its
  old site's floor until it has left. That lasts a few seconds if the other sites have the charge.
- **No fix was built.** Freeing that charge at once would sell it while a split, or a failed contact check, keeps the share
  there. The fix of core12-7 stays, because a false warning is less harmful than its short sales.
- **Test.** `TestKnownIssueShorterCallDurationPredictsAShortfallOfADeliveredSale` is expected to fail.
