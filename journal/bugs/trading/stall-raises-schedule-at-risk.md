# A short stall raised `schedule_at_risk` for a sale in another region

ID: core6-lead

**Found.** A model tester stalled one region for 9 to 12 s. The critical alarm named the whole power of a sale elsewhere,
which was delivered. That was a regression.

**Cause.** Since a778f5a5 the reservation prepares for the expiry of silent shares. Its risks used the same supply, as if
the sold charge had already replaced those shares.

**Fix.** The saved risks count silent shares until they expire.

**Test.** `TestSilentSharesPutNoSaleAtRiskBeforeTheyExpire`.

**Cost.** In a lasting cut, this alarm comes only with the expiry. Until then, a reservation with risks reads the sites twice.
A sale that needs the power or the free charge of silent sites is still at risk at once.
