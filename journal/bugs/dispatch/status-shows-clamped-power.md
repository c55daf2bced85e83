# A clamped power was shown as a valid measurement (partly fixed)

ID: fixes18c-2

- **Found by:** a model tester, in the fix of clients17-11.
- **Symptom:** A site that was registered with 125 kW discharged at 240 kW under local control. `sites show` gave a
  fresh 137.5 kW, with no flag for an invalid value.
- **Cause:** The live reading comes from the status, whose power a node limits to 110% of the rating.
- **Fix:** A status whose measured power exceeds that tolerance gets `meter_invalid` when it is limited, as does a site
  with `power_unknown`. The same applies to a relayed status, and to a battery that is larger than its registration.
  No planner reads that flag of a status.
- **Test:** `TestUncommandedPowerAboveTheRatingKeepsTheSession` and `TestClampedPowerOfARelayedOrLargerBatteryIsFlagged`.
  The tester's case fails before and passes after on real processes.
- **Still open:** The fleet's power and an order's delivered power count 110%, with no mark of their own:
  `TestKnownIssueStatusOmitsMeasuredPowerAboveTheRating`. The center knows only the lower of an inverter's two ratings,
  so it cannot tell this power from a false one, which must not enter the fleet's totals (R5).
