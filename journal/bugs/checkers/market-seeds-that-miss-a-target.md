# Why seven of the first 6,000 `market` seeds fail

This describes a6bdb883 and earlier commits. [The failing seeds](../../failing-seeds.md) has the corrections and what is still open.

All seven, and seed 9616, fail at 9a195b37 as they did when they were found. None breaks a safety rule.

| Seeds | Cause | Test |
| --- | --- | --- |
| 2436, 2826, 3800 | Sites are cut off before a call starts, or as it does, and go on discharging. The center cannot tell them from frozen ones, so the others add their power on top, for 6 to 13 s. All three pass if `needsUnprovenPower` is false, which would leave a call short beside frozen controllers. | `TestKnownIssueCallGetsTooMuchBesideSitesThatWereCutOffBeforeIt` |
| 3591, 3877 | A raise makes a large site recharge. A schedule or a call starts within 10 s of its end, and the forecast lets the recharge last into that, because the release needs a contact check. Another site keeps its last charge to offset it, so a signal or an order lacks that site's power for 3 to 4 s. In fact the release comes at once. Without `withholdSoldEnergy` both sites deliver. | `TestKnownIssueOrderYieldsToARechargeThatEndsBeforeTheSale` |
| 4940 | A raise ends during a sale of 8 s. The release reaches the recharging site 70 ms after the site that offsets it has its lower setpoint, so the sale lacks 1.2%. | `TestKnownIssueReleaseThatReachesARechargingSiteLateMakesABriefSaleShort` |
| 405 | [The check's error](check-expects-an-alarm-for-a-fleet-sale-settled-in-full.md) | See there |
| 9616 | [Settlement](../settlement/regional-sale-settled-with-the-fleets-signal.md). Fixed. | See there |

No fix was tried for the second and third rows. A shorter `raiseReleaseTime` would leave a sale short whenever a release is slow. A
floor takes effect when its envelope arrives, so only a ramp before the release could hide the difference between two links.
