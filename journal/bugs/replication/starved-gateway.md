# A gateway far beyond its capacity loses its sessions (open)

ID: n-z-12

- **Found by** [runs with too little CPU time](../../overload.md#collapse).
- **Cause.** A site leaves a node whose Receipt takes over 3 s, and its next handshake adds load. Starved nodes and sites
  also renew late, and can cause a refusal for lost contact.
- **Present refusals.** A node admits no site while a pass takes over 1 s, and logs why. A contact check without a verdict
  ends as `overloaded`. A settlement report that exceeds 10 s ends as `timeout`, and says to repeat it.
- **Not attempted.** Keeping the sessions needs more capacity, or a longer wait that would delay every real failover.
- **Test.** `TestKnownIssueStarvedGatewayLosesItsSessions` is expected to fail.
