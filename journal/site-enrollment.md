# Enrolling sites and renewing certificates

A site must get a certificate from any node without its key leaving it. Certificates must renew unattended and be revocable.
The rejected options below were only reasoned about.

## What the log records

- Serial numbers and a revocation list: every renewal is a commit, the list grows, and offline certificates are not in it.
- A new key at each renewal: a site must replace two files atomically, and a lost reply needs a period with two valid keys.
- Chosen: one key fingerprint for each site. Renewal keeps the key, so it needs no commit and replaces one file.
  An outdated node may renew a revoked site's certificate, and that certificate admits nobody. The cost is that a key changes only at an enrollment.

A token is bound to the first key that redeems it, so the same token and key succeed again. The site saves its key, labeled with the
token's hash, before it connects. Without that label, a new token would have certified the revoked key that was still on the disk.

## Who signs

- The root key on every node: simplest, but every node could then impersonate every other.
- Chosen: each node's key also has an intermediate certificate, in the same file. Peers refuse a node certificate that another node issued.
  A node renews by itself, so a cluster that was off for a year still forms. The cost is that a node certificate's expiry does not limit a stolen node key,
  and that a chain through an intermediate adds one signature check to a handshake. The simulator's certificates come from the root,
  so its reconnect times do not include that check.

## Transport

HTTPS would link `net/http` into `zephra-site`. New frames would put a wait for a commit into the gateway's loop. The exchange instead
uses ALPN on the site listener, and stays in the handshake's goroutine. The handshake proves possession of the key, so there is no signing request to parse.
Identities now come only from verified chains, because the listener accepts self-signed certificates for this one protocol.
One enrollment on loopback took 19 ms, process start included.

## What went wrong

- The first renewal ran in the background. A test that starts nodes with expired certificates failed, because the API served the old one first.
  A node now renews before it serves the API.
- Reading the admission path showed two ways to miss a revocation: between a session's admission and its registration, and through
  a snapshot, which has no effects. The gateway now checks again after registration, and a snapshot is compared with the previous state.
- A `curl` with malformed JSON got its body back in the error, secret included. Bodies are no longer quoted.

## Retries and renewal

A token enrolls one key for one site. It is valid for 7 days (`--valid-for`, at most 90), or until the site gets a newer token.
The controller generates the key, and verifies a node against `ca_file` before it sends the token. Any node with a quorum will do.
After a failure, run the same command again: it presents the same key, so it succeeds even if only the reply was lost.

Site and node certificates last a year. Each process checks its own at start and daily. After four months it renews the certificate
for the same key, without a restart, so the certificate's directory must be writable. A failure is logged and retried in 5 to 10 minutes.
A site can therefore be offline for about eight months; once its certificate has expired it needs a new token.
