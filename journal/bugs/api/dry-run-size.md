# The dry run accepted an import that was too large for the log

Found by a model tester (tools-17). It did not encode the change. Both now use one check, and the limit is documented.
`TestDryRunRefusesAnImportThatExceedsTheLog` shows it. No cost.
