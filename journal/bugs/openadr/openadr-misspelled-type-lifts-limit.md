# A misspelled payload type lifts a utility's limit

- **Found:** By an independent tester (a model), on real processes. G2: an event was modified so that its payload's
  type had a trailing space, while its descriptor still named the limit. The limit of 40 kW was removed, and the
  battery ran at 250 kW beside `openadr_event_refused`.
- **Cause:** `checkLimitPayloads` detects only an empty type and one in another case. An unmapped type beside a
  described limit that has no payload records no failure.
- **Test:** `tests/cases/openadr-misspelled-type-lifts-limit`. aedc7887 fails it too.
- **State:** Open.
