# Pages showed old states in an outage, and cut-off regions after it

ID: console-26

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** OpenADR stayed connected and regions green without a quorum. For 1 to 3 s afterwards all regions were
  "cut off", with a critical alarm.
- **Cause:** Both ignored the state of their read. After an outage the center answers before its sites have reconnected.
- **Fix:** Both become Unknown. For 6 s after a failed read, a split is shown as sites that reconnect.
- **Test:** `TestVerdictsAreUnknownWithoutAQuorum`, `TestSitesThatReconnectAfterAnOutageAreNotCalledCutOff`,
  `TestConsoleOnBothSidesOfAPartition`.
- **Rejected or left:** The alarms stay. On the demo they were `reserve_uncertain` and `reserve_overrides_orders`, for
  0.2 s after an outage of 47 s. The leases had expired and no site had answered, so both were true.
- **Cost:** None.
