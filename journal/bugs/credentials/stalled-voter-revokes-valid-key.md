# A voter with a stalled disk told sites that their valid keys were revoked

ID: ops17-1

- **Found by:** a model tester.
- **Symptom:** Sites that were enrolled again during the stall ended their leases when they reached that voter.
- **Cause:** A draining node does not postpone a Hello. It judged the key by its outdated state before it checked
  whether it serves. A spare connection had the same order of checks.
- **Fix:** A node that does not serve replaces every refusal of a site with its own reason, so the site tries another.
- **Test:** `TestOnlyAServingNodeRevokesAKey`. The tester's case fails before and passes after on real processes.
- **Cost:** A revoked site that reaches a draining node learns of the revocation from the next node.
