# Maintenance and temporary raises

## Out of service

Five dead controllers of 40 are a split, which refuses every lowering. Retiring them was the only remedy, and it is permanent.

- A further lease state would stop renewals, and so telemetry and floor changes during the work. Service is a separate field.
- Draining sets the share limit to zero. The allocator already replaces and withdraws a share above its limit, so it needed no new logic.
- A dead site could be refused until the others hold the commitment, as for retiring. If they cannot hold it, that deadlocks, because
  lowering the commitment needs the split to end. An expired site therefore leaves the split count at once, and the enforced total only
  under E3. A leased site needs E5's evidence, so a fresh cut cannot be hidden. An operator can still hide an old cut, one audited site at a time.
- An edit that shrinks or moves a site could be checked against E3. But the contingency is held without surplus, so that check would
  refuse most such edits (argued, not measured). They need the site out of service instead, where they change no total.

## Temporary raises

A floor above the charge forces rated power, so a raise saves only a target, and rounds move the client reserve up behind the charge.

- A fourth floor in the envelope would have changed the site, the protocol and the checkers. The raise instead moves the client reserve,
  and the state remembers how much of it is temporary.
- Repeated reserve changes by the leader would have filled the audit log and the idempotency results. Steps are two fields of a round.
- Sites with plans get the target as a planner duty, 15 minutes early. Without that lead a slow plan would end inside the forced margin.
  Others charge evenly: from 50–60% to 95% in 6 hours, the highest power was 0.33 of rated (`TestRaiseChargesEvenlyAndIsReadyInTime`).
- The end starts one contact check without a probe. Periodic reports answer it, so retries for an unreachable site send no message.

Known limits: charge that the floor has followed is not traded again, even days before the deadline. A site that is cut off does not charge
for a raise. Capability subtracts the target at once, also from hours before the deadline or after the end. Forced recovery adopts an enforced reserve as the regular one.

## Timing

One run of `make timings` at 40,000 sites, on 32 cores at a load average of about 250. The control, the sign-in page without API requests,
took 2,547 ms, so the run does not show the target of 1 s. Median (maximum) of 5, in ms: `reserve raise` for the fleet 1,682 (3,954),
`list-raises` 314 (533), `end-raise` 677 (791), `sites edit` 1,119 (2,016), `set-service out` 844 (886) and `in` 534 (787), Raises page 2,167 (3,884).
