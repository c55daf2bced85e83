# An invalid price event keeps a deleted limit in force

Found by an independent tester (a model). A price event's start lacked a time zone. The utility deleted its limit of 0 W and
called 200 kW. The limit stayed, and the call got 0 W. aedc7887 removes the limit.

`findDoubtEnd` takes an error of a whole event as doubt about both directions without an end, whatever payloads the event has.

Open. Shown by `tests/cases/openadr-invalid-price-freezes-limit`.
