# A call is shown as delivered while a site charges locally above 110% of its rating (open)

ID: fixes20b-6

- **Found by:** a model tester.
- **Symptom:** A site rated 125 kW charged at 200 kW under local control. A call with a true energy of -700 Wh showed 699 of
  556 Wh, without a shortfall or an uncertainty, and with `metered: false`. It was corrected once local control ended.
- **Cause:** The readings are stored as invalid, so the site counts as missing. `convertRow` bounds only a metering that is
  below the reported energy, and `GetDeliveredEnergy` then takes the higher figure.
- **Attempt:** None. A bound in both directions would change every call with a missing site, and there was no time to test that.
- **Test:** `TestKnownIssueMissingSiteThatChargesHidesTheShortfallOfACall`, with the tester's figures as the settlement row.
