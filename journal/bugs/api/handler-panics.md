# Some lookups and periods panicked in the handler

Found by two model testers (api-10, core-4). The lookup of a refused service change ended with 503 after 10 s.

The progress read the first site of a result that has none. Periods that end in the year 9999 or start before the year 1
panicked in the JSON encoder, and are now invalid where a response repeats them.
`TestLookupOfARefusedServiceChangeReturnsTheRefusal` and `TestPeriodAtTheLimitsOfRFC3339GetsAResponse` show it. No cost.
