# A misspelled payload type lifts a utility's limit

- **Found:** By an independent tester (a model), on real processes. G2: an event was modified so that its payload's
  type had a trailing space, while its descriptor still named the limit. The limit of 40 kW was removed, and the
  battery ran at 250 kW beside `openadr_event_refused`.
- **Cause:** `checkLimitPayloads` detects only an empty type and one in another case. An unmapped type beside a
  described limit that has no payload records no failure.
- **Fix:** An unmapped type is a failure of a limit if it differs from the limit's type only in case or surrounding
  space, or if it has no descriptor and its interval lacks the described limit.
- **Test:** `TestMisspelledPayloadTypeLiftsNoLimit`, and `tests/cases/openadr-misspelled-type-lifts-limit`.
- **Cost:** Such an event keeps the saved steps of that direction until its end. Any other misspelling in an event
  without descriptors looks like another payload type, and still ends the limit.
