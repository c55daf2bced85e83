# A schedule file with 200,000 columns hung its request

Found by a model tester (api-5). The request held the budget for large bodies for minutes.

The readers compare each column with the other columns and with the rows. A file may now have 2,000 columns with content.
`TestReadLimitsColumnsThatHaveContent` shows it. Cost: that limit.
