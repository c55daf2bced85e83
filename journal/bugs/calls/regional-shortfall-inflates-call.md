# Other regions exported what a region lacked, as a part of a call or a sale

ID: core9-7

**Found.** A model tester placed a call of 300 kW beside an order of 700 kW for an empty region. The others discharged
1,000 kW, and the call was settled at 8,594 of 2,500 Wh. A sale of the fleet had the same effect. Beside the charge
order of a full region, a sale of 300 kW ran at -400 kW (core9-9).

**Cause.** Dispatch passed each region's shortfall to the fleet's target, although only a fleet order includes the regions.

**Fix.** Without such an order, the fleet's target lacks what a region cannot reach. A region's net recharge is still offset.

**Failed attempt.** A split that left out the empty region did not see its limit. Its correction then made a site charge.
The first version also dropped a regional sale that an opposite claim of the fleet would have cancelled (`market` seed 20081).

**The check was wrong too.** It required the excess, and now forbids it
(`TestOnlyAFleetOrderAsksOtherRegionsForARegionalShortfall`, `TestFleetSaleIncludesNoShortfallOfARegionalSale`).
Another model reviewed that change, and closed three gaps in it (`regional_errors_test.go`).

**Test.** `TestOnlyAFleetOrderReplacesThePowerThatARegionLacks`, `TestFleetSaleIsDeliveredBesideTheChargeOrderOfAFullRegion`.
The tester's variants and controls give 300 kW.

**Cost.** The fleet's total is lower by what the region lacks. The alarm for missed targets then also names the fleet.
