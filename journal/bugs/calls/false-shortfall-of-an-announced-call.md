# An announced call is forecast short while the sites charge for it (core17-9, open)

- **Found by** a model tester. A call beyond the commitment raised `standby_call_short`, and was delivered in full.
- **Cause.** `ForecastCalls` compares an announced call with the present charge.
- **Failed attempt.** Crediting what the sites can charge before the start passed the test. But under an order of 0 W they do
  not charge, and it then forecast no shortfall for a call that got 300 of 550 kWh. A hidden shortfall is the worse error.
- **Changed.** The message now says that the figure is for the present charge. The alarm remains.
- **Test.** `TestKnownIssueAnnouncedCallIsForecastShortWhileSitesChargeForIt` is expected to fail.
