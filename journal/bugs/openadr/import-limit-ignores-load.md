# `IMPORT_CAPACITY_LIMIT` does not count the building's load

An independent tester (a model) saw a site import 180 kW under an `enforced` limit of 100 kW, beside a load of 80 kW.

**Cause.** The value becomes a limit on the batteries alone, whereas OpenADR defines it as the site's maximum import.

**Open.** `openadr set` now says that the load is not counted, which is all that a wider scope can get. For a single site the value must also bound the metered import.
That needs a meter limit with steps in the envelope, and was not attempted.

**Test.** `TestKnownIssueImportLimitOfOneSiteBoundsItsMeter` is expected to fail.
