# The meter trial under an export limit with solar (a lead)

ID: site-20

- **Found by:** a model tester, by reading.
- **Result:** The battery never discharges in such a trial, with or without a lease:
  `TestMeterTrialUnderSolarNeverDischargesTheBattery`. A reduction of its charging lets solar pass the export limit, as
  one of its discharge lets the load pass an import limit. In virtual time, with solar that rose to 200 kW at 0.2 and at
  1 kW/s, no trial reached a reduction in 20 minutes. At 4 kW/s one did, for about 1 s.
- **Left:** This is a cost of the trial, which the manual now states. While solar rises fast or the battery is
  saturated, only a reduction can show that the meter follows.
