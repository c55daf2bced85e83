# A new limit or stop omitted a site that had missed its move

Found by the project's own documents, as a known limit. The site still ran for its former group, whose limit was
`enforced`.

The renewal that moved it ended its departure, even if that envelope was lost. Only its confirmation does now. Shown by
`TestNewLimitCountsASiteUntilItConfirmsItsDeparture` and `TestStopListsASiteUntilItConfirmsItsDeparture`.

Cost: one more item in the log for each move.
