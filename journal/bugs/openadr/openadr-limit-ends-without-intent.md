# Three more ways ended a utility's limit, and its import limit ignored the building

- **Found:** By independent testers (models), on real processes. The change of `targets` was found beside them, in the code.
- **Another `program_id` after `openadr disable`, or other `targets`,** ended the limit without `--free-sites`. A disabled client has no program to compare, and
  nothing compared the targets. The API now asks whether the new settings follow each saved event that may still set a limit. A disabled client keeps those
  events, so no format changed. Tests: `TestAnotherProgramOfADisabledClientEndsALimitOnlyWithThatIntent`, `TestOtherTargetsEndALimitOnlyWithThatIntent`.
- **A modification to an unknown payload type,** in an event without descriptors, ended the limit, because nothing in the new version names one. An event now
  saves that an earlier version had a limit, and an unmapped type in its place keeps the saved steps. Doubting every unmapped type would have kept deleted limits
  beside unrelated events. Test: `TestUnknownPayloadTypeWithoutDescriptorsLiftsNoLimit`.
- **`IMPORT_CAPACITY_LIMIT` at one site** bounded only the battery's charging. That limit now has `BoundsImport`, and each entry derives its present value, which
  applies beside the import limit of the site's terms. Writing it into the terms would have overwritten the operator's value, and would have needed a running client to end it.
  Tests: `TestImportLimitOfOneSiteBoundsItsMeter`, `TestImportBoundFollowsTheStepsOfItsLimitBesideTheTerms`, `tests/cases/openadr-import-limit-ignores-load`.
- **Cost:** The last two need cluster version 7. Such a site now spends free charge on its building. Envelopes hold one import limit, so a cut-off site keeps its last
  value, and admission knows only the present one.
