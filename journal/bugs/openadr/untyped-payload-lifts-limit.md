# A payload without a type ends a limit, without an alarm

Found by an independent tester (a model). A modification of a limit's event lacked the payload's required `type`. The limit of
40 kW was removed, and the battery ran at 250 kW. aedc7887 has this too.

`addIntervals` takes the empty type as unmapped, which is no failure of an action, and reports only an unmapped type that is
not empty. A misspelled type or missing `payloads` also ends the limit, but with the alarm.

Open. Shown by `tests/cases/openadr-untyped-payload-lifts-limit`.
