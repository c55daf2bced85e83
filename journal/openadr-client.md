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

The secret is replicated, so that one command configures every future leader. The cost is that backups contain it.
