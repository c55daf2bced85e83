# One job for `fleet` and for `api`

## The problem

`control/fleet` held the rules of tokens, enrollment, tariffs, prices, alarms, the audit outbox and OpenADR beside those
of the reserve. Each was a method of `transaction`, so any of them could write any part of the state. `center/api` held
the alarm, sampling, settlement and report jobs, and the settlement job was a method of the HTTP server.

## The parts of the state

`credential`, `commercial`, `alarmlog`, `auditlog` and `openadrstate` now own their types and rules, and none imports
`fleet`. What remains in `fleet` needs several parts at once: it resolves site IDs, checks evidence and issues envelopes.

Snapshots, log entries and the state hash depend on the names of fields, but not on those of types or packages. An
embedded type is the exception, because its name is the field's. So `AlarmCondition`, `SiteKey` and `MonthClosure` kept
theirs. The tests that replay the logs of earlier releases passed unchanged. The 868 field paths of `State` and
`Command`, with their kinds and tags, are equal before and after, and so are the events of two `market` seeds.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a part refuse a change? | It returns a `refusal.Error`, which `fleet` converts, as it does the ledger's errors | Moving `fleet.Refusal` down: it holds a schedule's `Fit`, so every part would import the types of trading |
| How does the outbox hold a `fleet.Result`? | `auditlog.Outbox` has type parameters | Storing the result as bytes, which changes the snapshot and the hash |

Trading stays in `fleet`. Orders, calls, schedules and signals share the targets and the ledger in each entry.

## The jobs

`alarming`, `sampling`, `settling` and `reporting` each have one job, which the node starts. Moving only the job types
would not have worked, because an alarm uses the same fleet summary and the same messages as the API's responses. Those
conversions are now `presenter`. The interface to the replicated state is `controllog.Backend`. The linter refuses an
import of `api` by any part of the center but the node.

No context value decides whether a read is linearizable. A caller either calls `WaitForRead` first, or uses a function
that does so, such as `controllog.ReadCommittedFleet`.

## Repetition

A search for runs of six lines with the same shape found about 350 pairs. Nearly all are import blocks, struct
definitions, tables and command declarations. The three reports with `--csv` did repeat their logic, and now share
`bindReport`. The telemetry rows and the datagrams each keep a varint reader of nine lines, because their formats have
nothing else in common.
