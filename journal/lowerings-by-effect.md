# Lowerings by their effect

In a split, export limits of zero were saved and took the enforced reserve from 8.2 MWh to 0. Lowerings were a list of
operations, and terms had joined the count of the reserve later. These are all writers of what the ledger counts:

| Change | Effect | Rule |
| --- | --- | --- |
| Export limit, efficiency | Less of a share counts at once. | Evidence, site by site, if the delivery of the granted share falls |
| Call duration, accounting mode | The request had evidence, but the recount can follow hours later. | The recount needs its own evidence, which the allocator gathers. |
| Rating, capacity, region | None: the site must be out of service or never leased. | Unchanged |
| Draining an expired site | Its share leaves the enforced total. | Unchanged: E3 applies, as to the retirement that E5 exempts. |
| Revoking a certificate | The lease expires. | Exempt (L4) |
| Higher client reserve or maker minimum | None: the raise is pending behind the share. | Unchanged |

Comparing the deliveries covers any term that enters them later. Treating every lower limit as a lowering was rejected:
it would refuse a limit that changes no total, at a site that is offline.

At first a limit with evidence was saved even if the commitment was then not met, as a fact like a failed battery (E2).
One mistyped request could then take the whole reserve. E3 now applies, site by site. A limit that the grid operator
imposes can still be entered after a drain or a lower commitment, which both state the loss.
