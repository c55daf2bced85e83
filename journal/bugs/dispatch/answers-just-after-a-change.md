# Two answers used the state of contact from before their change (leads of core12)

ID: core12-leads

**Found.** A model tester saw each once. A revoked key put a sale at risk with no warning. A call that was announced just after a
fleet-wide raise of the reserves was told that it would get nothing, and was delivered in full.

**Causes.** The revoked site counted as supply until its connection closed, which follows the answer. A call's forecast left out
the sites that had yet to acknowledge a pending floor, for which only the release has to wait.

**Fix.** A revoked site is no supply, and a forecast counts those sites.

**Tests.** `TestRevokedSitePutsASaleAtRiskBeforeItsConnectionCloses`, `TestForecastCountsSitesThatHaveYetToAcknowledgeARaisedReserve`.

A shorter call duration, the third lead, now warns through the fix of core12-9.

**Cost.** Until the acknowledgements arrive, a forecast also counts free charge that the raised floors then take.
