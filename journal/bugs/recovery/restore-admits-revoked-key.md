# A restore admits a site key that was revoked after the backup (open)

ID: a-m-8

Found by a review (a-m 8), and confirmed by a model tester.

No fix is possible from the command's inputs. A backup followed by a revocation, and the same backup without one, give it
identical files, and the revoked key's holder does not report its revocation. The only safe default revokes every site
key. That was rejected: no site would be leased until it was enrolled again by hand, so the recovery would stop the fleet.
`--revoke-site` remains the remedy. `TestKnownIssueRestoreRefusesASiteKeyThatWasRevokedLater` is expected to fail.
