# Center memory for each site

## Problem

At 100,000 sites the 15 nodes had 92 to 94 KiB of resident memory for each site. The target is 64. Heap profiles gave:

| Live data | Size | On |
| --- | --- | --- |
| A connection; a site has two | 10.7 KiB: TLS buffers 3.5, parsed certificate 3.1, cipher states 1.7, session 1.1, `tls.Conn` 0.9 | One node each |
| Contact table; sites and ledger | 31; 28 MiB | Every node |
| Telemetry not yet in blocks; Pebble; log entries | 159; 79; 34 MiB, two minutes after the start | Each voter |

Go's collector then doubles all of it.

## Options

| Option | Gain by itself | Outcome |
| --- | --- | --- |
| Release the certificate after admission (21ba3f3) | A connection takes 7 KiB. Largest node at 16,000 sites: 569, 574, 577 MB before and 502, 509, 498 after. | Kept at first, then reverted |
| A lower `GOGC` | In one run of 99,000 sites, gateways had 398 to 400 MiB at 100 and 270 to 272 MiB at 35. The collector took 1% of their core at 35. | Kept, as 40 from 50,000 sites (9fc8e3e) |
| A contact table of only a gateway's own sites | About 5 KiB for each site, by calculation | Reasoned only. All readers index the table by site. |
| X25519 without ML-KEM | The ClientHello of 1.5 KB sets the size of both TLS buffers. | Reasoned only. It weakens the key exchange. |
| Encode a status batch once, not for each voter | The largest source of a gateway's garbage | Reasoned only. It can save at most part of that 1%. |

Together the two changes give 56.1 to 56.7 KiB in seven runs, against 92.5 and 91.9 at 34f0332 on the same machines.
With the same probe interval the center used 7.1 cores, against 7.0 and 7.1. The effect of `GOGC` on latency was not isolated.
Smaller fleets keep Go's default: their nodes have under 600 MB, and their CPU target has little margin.

`crypto/tls` has no call that releases the peer's certificates, and says not to modify those of `ConnectionState`. The node
clears the two slices and leaves the certificates themselves alone. In Go 1.26's source a server allocates both slices for each
connection, and without session tickets it never reads them after the handshake. If a later version copies them, the gain is lost.
The clearing was later removed, because it relied on behavior that `crypto/tls` does not promise. That returns about 3 KiB
for each connection, or 6 KiB for each site. The figures above were not measured again.

## Still open

Through a mass reconnect and two leader kills the sum peaked at 69 KiB, and at 72 while all telemetry was read back.
No run lasted more than six minutes.
