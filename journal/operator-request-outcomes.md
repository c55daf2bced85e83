# Saved, refused or unknown, across retries

## Problem

Order latency includes client retries, so a request must leave a dead or paused leader quickly. But every extra
attempt is one more that may be saved. Suppose a change reaches the leader, the leader is paused, and a second
attempt gets "no quorum" from a follower. Reporting the last response would say "refused" about a change that a
majority may already have in its logs.

## Reaching the leader

| Option | Evidence | Result |
| --- | --- | --- |
| HTTP redirect | Reasoned only | curl drops the token when a redirect changes host, and a redirect to a paused leader hangs |
| `httputil.ReverseProxy` | Reasoned only | It streams one attempt. It cannot repeat the request after an election |
| Forward the decoded change over the peer transport | Reasoned only | Needs its own request and response formats, and gateways need reads forwarded too |
| Buffer the body, forward over HTTPS, cancel and repeat when the leader changes | Built. An order took 0.72 to 0.80 ms at the leader and 1.18 to 1.21 ms through a follower, without replication | Chosen |

A follower learns of an election before any client does. So the client's 250 ms hedge need not detect the failure: it
only parks a copy of the request at a node that will. The hedge delay was not tuned. It grows by 1 s for each MB of body,
because adding 100,000 sites takes 1.4 to 1.9 s and would otherwise be parsed once for each endpoint.
Both hops use HTTP/2, where cancelling the losing attempt keeps its connection.

## Combining attempts

Each error says what happened to its own attempt. `final` marks a refusal that holds for all attempts: one saved in the
log under the key, or a validation failure, which depends on the request alone. The client and the forwarding node apply
one rule: a refusal that is not final becomes unknown if any attempt is unanswered or unknown. A failed
authentication is not final, because nodes can hold different tokens.

The forwarding node counts every transport error as unknown, even a refused connection. That can only turn a "refused"
into an "unknown", and the repetition at the next leader resolves it.

## Wrong guesses, found by tests

- **Sequence numbers broke explicit keys.** The client numbers its orders so that a delayed one cannot replace a newer
  one. A caller that repeated an order under its own key got a new number, hence a different body, and `conflict`
  for an order that was saved. The client now leaves the numbering to a caller that supplies the key.
- **Schema validation did not see what was decoded.** huma validates a generic decoding, then decodes again into the
  struct. With `{"contingency":{"energy_wh":-5},"contingency":{"mode":"fixed"}}` the first keeps the last object and the
  second merges both, and a contingency of -5 Wh was saved. Bodies with repeated fields are now refused, and field
  names are case-sensitive for the same reason.
- **A site's reserve state followed the wrong version.** It used the ledger row's newest floor version, which also
  advances at a share change or an expiry. A reserve enforced long ago went back to `saved`.
