# A recharge under an inner target shortened a call

- **Found:** By the seed sweeps (`groups` 20102), and traced by a developer (a model). Not run on real processes.
- **How it showed:** A site under a group's order recharged to its floor with 341 MW. A call of 150 MW got 18 MW for 10 s, while another group with an order had 254 MW idle.
- **Cause:** Inner targets together carried only the fleet's own claims, plus the recharge of the sites under no inner target, and that not beside a fleet order.
- **Fix:** During a call they also offset any recharge, as far as the fleet would otherwise be below the call's power (`carryRechargeForCall`).
- **Test:** `TestInnerTargetsOffsetARechargeOnlyAsFarAsACallNeeds`.
- **Cost:** Those scopes then run further above their targets. The division of a limit does not yet ask for that power.
