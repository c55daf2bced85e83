# A restore refused the documented list of changed sites

Found by a model tester (ops-9). The list held a site that was added after the backup, and `--revoke-site` refused it.

Such a site is not admitted anyway, so the command now names it in a warning. `TestRestoreCountsTheSitesThatItAdmits`
shows it, and the tester's script passes. Cost: a misspelled ID gives a warning, and no error.
