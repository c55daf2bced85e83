# Other regions dropped the fleet's schedule to cover a failed region (core12-6)

**Found.** A model tester sold 300 kW in a region, bought 300 kW for the fleet, and failed all batteries of that region. The other
regions summed to 0 W, and both schedules were settled in full while `schedule_at_risk` said that the sale lacked all of its power.

**Cause.** A region at rest delivers its sale and as much of an opposite schedule of the fleet. Dispatch assumed that of any
region that cannot reach its target, also of one without a working battery.

**Fix.** Such a region nets nothing. The other regions deliver the fleet's schedule, and the sale is settled at zero.

**Failed attempt.** Limiting the netted power to the region's available range also hit silent regions, whose range is their stated
power. A cut then put the fleet 146 kW off its position.

**Test.** `TestOtherRegionsKeepTheFleetScheduleBesideAFailedRegion`.

**Cost.** The fleet's net power then differs from the sum of its schedules. A region with any working or silent battery still nets.
