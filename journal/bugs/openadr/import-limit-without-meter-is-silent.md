# The import limit of a site without a meter failed silently

- **Found:** By an independent tester (a model), on real processes. A site without a building meter imported 100 kW under a utility's limit of 40 kW, with no warning or alarm.
- **Cause:** A regression of [the import limit of one site](openadr-limit-ends-without-intent.md). It dropped the warning about the load for every single site, and
  `meter_missing` read only the site's terms.
- **Fix:** `openadr set` warns if the site has no meter, and the alarm also reads the utility's limit. The site keeps its plan, which needs no meter without a tariff.
- **Not chosen:** Refusing the mapping. aedc7887 accepts it, and it still bounds the battery's charging.
- **Test:** `TestImportLimitOfASiteWithoutAMeterWarnsThatItOmitsTheLoad`, `TestImportLimitOfAUtilityNeedsABuildingMeter` and
  `tests/cases/openadr-import-limit-without-meter`.
- **Cost:** None.
