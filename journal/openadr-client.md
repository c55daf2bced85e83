# The OpenADR client

The problem: a failover must neither repeat nor lose an event or a report, and OpenADR has no idempotency key.

Two designs were considered, and only the second was built, so there are no comparative numbers.

1. Save only the IDs of handled events. A new leader would then lose a future call while the server is down, and would
   read "now" as a later time.
2. Save each event's JSON and its time of receipt, and derive the expected call from the saved events. A call's
   reference names its event, period and power, so the call log shows what was done. Polling is a separate job, so a
   slow server cannot delay a start. An unchanged poll writes no log entry. A changed one writes all events, which is
   why their size is bounded.

A report is looked up before it is sent, after a majority has confirmed the leadership. Marking it as sent first would
lose it in a crash. A request that is delayed past the next leader's lookup can still be stored twice.

## The secret

It was replicated as plain text, so logs and backups held it.

| Option | Result |
| --- | --- |
| A file with the secret on each voter | Rejected: `openadr set` and the console could no longer configure the client. |
| Encrypt it for each voter's public key | Rejected: an added or restored voter could not read it. |
| Encrypt it with one key that is derived from the authority's key | Built. Every new voter gets the same `secret.key`, and the cluster directory needs no new file. |

The nonce is derived from the secret, because a retry with the same idempotency key must be the same change. Old log
entries and backups cannot be rewritten, so the upgrade step replaces the secret at the utility.

## Following every event

The first client placed one call 30 s before its start, wrote each event's prices once, and cut every duration to a
week. A sale could then take an announced call's energy, priority did nothing for prices or for a zero, and the intervals
after a long one started early.

Calls and prices now share one function that resolves overlaps into spans. The client compares the spans with the open
calls and with the price books, and saves the difference, so a new leader needs no memory of what was written. A record of
the written prices was considered, and rejected because a crash could separate it from them. Instead, the earlier
version of a modified event stays saved as a deleted event until its prices are removed. An operator's price that an
event replaced is not restored: that would need a second layer in every price book.

An ended event is dropped while listing, since some servers ignore `active=true`. One that starts "now" is exempt, or it
would start again when it is next listed. Events for the whole program need a second query without targets. Overlapping
calls add up, so an operator's call beside an event raises the alarm, where the event used to wait for it.
