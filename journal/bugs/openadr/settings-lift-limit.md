# Settings without a limit's mapping end that limit, without a warning

Found by an independent tester (a model). `zephra openadr set` with a file that lacked the mapping answered `enforced`. The
utility's limit of 40 kW was removed, and the battery ran at 250 kW. Only `openadr_event_refused` followed. aedc7887 has this too.

`deriveLimit` returns no limit without a mapping, and the request is not compared with the limits in force. In contrast,
`openadr disable` keeps the limit, and a replacement that drops a direction needs `free_sites`.

Open. Shown by `tests/cases/openadr-settings-lift-limit`.
