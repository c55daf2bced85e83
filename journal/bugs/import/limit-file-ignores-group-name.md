# The limit file of another feeder or site was loaded

- **Found by** an independent tester (a model), on real processes. aedc7887 has it too.
- **How it showed.** The columns `region,group` with `north,feeder-8` loaded on `north/feeder-7`, and `site_id` with `site-8` on `site:site-7`, each with a note.
- **Cause.** A cell was compared only with whole paths, without regard to its column.
- **Fix.** `resolveLimitFileScope` resolves the column `group` inside the file's region, and refuses a group that is unknown or ambiguous. A registered
  site's ID becomes the scope `site:ID`. Any other ID stays a note, because utilities have their own.
- **Tests.** `TestLimitFileOfAnotherGroupOrSiteIsRefused`, and `tests/cases/limit-file-ignores-group-name`.
- **Cost.** A column `group` with another meaning must be removed.
