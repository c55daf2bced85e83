# An inverter held an allowance above its charge setting

**Found.** An independent tester (a model) found it on real processes. With a setting of 25 kW it held 110 of 220 kW, and an order of -200 kW got 135 kW.

**Cause.** The demand assumed the rated power.

**Fix.** The leader notes a reported range that ends inside the site's allowance, and asks only for that and 0.5% of the rated power. A range that uses this margin ends the note. This needs no new field, so it also covers controllers of aedc7887.

**Tests.** `TestAllowanceThatAChargeSettingBlocksMovesAndReturns`.

**Cost.** The margin is unused, and a new leader learns the bound again. A setting within 10% of the rated power of the expected range is not noted.
