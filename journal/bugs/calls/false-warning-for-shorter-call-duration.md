# A shorter call duration predicts a shortfall of a sale that is delivered (fixes13d-4, open)

- **Found by** a model tester. The answer said 0.412 MW short, and the sale was settled in full.
- **Cause.** The fix of core12-7 places the part of a share that must move at the other sites, and also keeps it in its
  old site's floor until it has left. That lasts a few seconds if the other sites have the charge.
- **Not for admission.** Freeing that charge at once would sell it while a split, or a failed contact check, keeps the share there.
- **Failed attempt.** I freed it only for the list of risks, while the duration is pending. That removed the false warning in all 7
  variants of the test that had one. But if the other sites must first charge for the share, it also removed the right warning of
  three sales that then lacked 1.6 to 3.1%. The forecast would need the time at which each share leaves. It stays as it is, because
  a false warning is less harmful than a missing one.
- **Test.** `TestKnownIssueShorterCallDurationPredictsAShortfallOfADeliveredSale` is expected to fail.
