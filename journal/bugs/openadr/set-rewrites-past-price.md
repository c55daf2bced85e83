# `openadr set` overwrote past prices

ID: connect-8

A model tester of the OpenADR client found that rotating the secret replaced a past price of 900 by 50.

**Cause.** Saving the settings marked every event as new.

**Fix.** Only changed mappings do that, and the state keeps the earlier mappings until the prices are saved. An event
under them counts as its earlier version, so only prices that differ are corrected. That also removes future prices from
a market that a mapping no longer names.

**Test.** `TestPastPriceOfADeletedEventStays` and `TestChangedMappingCorrectsAndRemovesPrices`. It failed without the
fix.

**Cost.** `openadr set` is refused until every voter runs cluster version 4.
