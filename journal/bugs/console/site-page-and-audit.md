# Floors stayed Enforced in an outage, the audit missed raises, and a dialog outlived its page

ID: console-16

- **Found by:** a model tester, in Chromium on the demo.
- **Symptom:** As the title says. A reversed range also left "Loading…" beside its error.
- **Cause:** The floors ignored the state of their read. A raise of a region has one record, without a site. Nothing
  closed the dialog.
- **Fix:** Those states become Unknown. A site's audit includes the raises of its present region and of the fleet, whose
  records now say `scope=fleet`. Navigation closes a dialog unless it awaits its response.
- **Test:** `TestVerdictsAreUnknownWithoutAQuorum`, `TestAuditOfASiteListsTheRaisesOfItsScope`,
  `TestDialogClosesWithItsPage`, `TestFailedReadShowsItsCauseAndDoesNotKeepLoading`.
- **Rejected or left:** One record for each site would be exact after a move, but would put every site's ID into the
  replicated state for each raise. Earlier records of a fleet's raise lack the scope.
- **Cost:** None.
