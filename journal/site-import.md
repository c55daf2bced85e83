# Reading a spreadsheet of sites

A misread capacity or reserve becomes a wrong floor, so the import refuses what it would have to guess. Units are required.
`table` reads a lone `1.200` as a decimal. For a capacity that could be wrong by a factor of 1,000, so the import refuses it.
It also refuses `0.2` in a percent column, which is how a spreadsheet stores 20%.

The node parses the file, not the command line (only reasoned about). Every API user then gets rows in errors, including for sites that exist.
That check is skipped when the idempotency key has a result. Otherwise a retry after a lost reply would report its own sites as conflicts.

The first version was run on 68 rewritten forms of `examples/sites.csv`. 51 gave the expected result, and 15 were refused with
their cause (text in a number, a row of totals or of units, a non-ASCII region, no rows). Two were accepted and harmful: a region in another
letter case, or with a trailing period, became a region of its own. That understates the largest-region contingency, so both are now errors.
A row of totals stays an error, because a rule that drops rows could drop a site.
