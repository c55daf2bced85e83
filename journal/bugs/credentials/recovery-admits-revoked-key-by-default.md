# A script's recovery admitted a revoked site key by default

- **Found by** a review of the known limits (a model). Without a voter's log or disk, a restore admitted a key that was revoked
  after the backup, and only warned. A person's command that was piped through `tee` counted as a script.
- **Cause.** The choice of site keys was required only if standard error was a terminal, so that scripts kept working.
- **Fix.** `cluster restore` and `cluster force-recovery` always need `--node-log`, `--revoke-site` or `--trust-site-keys`.
  The data cannot show a later revocation, so only the operator can state that there was none.
- **Test.** `TestRecoveryNeedsAChoiceOfSiteKeys`.
- **Cost.** A script without such a flag fails before it writes anything, with an error that names the flags.
