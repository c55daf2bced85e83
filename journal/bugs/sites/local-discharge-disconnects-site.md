# A site that discharged by itself was disconnected, and its spent share stayed counted

ID: clients17-11

- **Found by:** a model tester.
- **Symptom:** An inverter that is rated 125 kW for charge discharged at 200 kW under local control. Every report was
  refused, no `device_fault` was raised, and 21,365 Wh of a spent share stayed in the enforced reserve.
- **Cause:** Nodes ended the session above 110% of the rating, which is the lower of both directions. The fix of site-2
  exempted only an island.
- **Fix:** A measured power on the grid has the bound of an island. The node reduces the status to 110%, as the leader
  does with a relayed one, and stores the reading as invalid, as it did when that came again in the backlog. The fix
  does not depend on a fault flag, because `uncontrolled` takes 30 s.
- **Test:** `TestUncommandedPowerAboveTheRatingKeepsTheSession`. The tester's case fails before and passes after on real processes.
- **Cost:** The fleet's power counts such a site with 110% of its rating, and the others make up for none of its
  power (fixes18c-1). A site must not add to the fleet's totals by what it states about itself.
