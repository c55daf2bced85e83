# Open bugs

Each has an expected-to-fail test named `TestKnownIssue` plus the name given here.

## Not reached

- [BlackoutInAGapAddsToASaleOnceItsReadingsExpire](bugs/fixes18b-2-blackout-adds-to-a-sale.md)
- [BlackoutWithinARestartAfterASaleIsNotFlagged](bugs/final21-3-blackout-after-a-sale-is-sold.md)
- [BothDriversReportIfWritesAreRefusedAfterATakeover](bugs/fixes13c-2-both-controllers-secondary.md)
- [CheckExpectsATimetableWithTheFirstLease](bugs/n-z-4-seeds-that-miss-a-target.md)
- [CheckExpectsAnAlarmForAFleetSaleThatIsSettledInFull](bugs/check-expects-an-alarm-for-a-fleet-sale-settled-in-full.md)
- [CheckExpectsAnOrderToSpendAReturnableRelease](bugs/n-z-4-seeds-that-miss-a-target.md)
- [CheckRejectsAFleetOrderInARegionThatACallSuspends](bugs/n-z-4-seeds-that-miss-a-target.md)
- [CheckRejectsTheChargingOfAnOverdueCommitment](bugs/a-m-23-claims-that-exclude-each-other.md)
- [CheckRejectsTheTimetableOfASiteThatMissesASecondCall](bugs/n-z-4-seeds-that-miss-a-target.md)
- [CrashLosesTheAuditRecordOfARequestWithoutAQuorum](bugs/a-m-17-audit-records-lost.md)
- [CutOffSiteIgnoresARisingLoadAfterTheEndOfAnOrder](bugs/core17-1-demand-limit-stays-suspended.md)
- [DayAheadPriceIsReadAsRealTimeBesideAnAbbreviation](bugs/fixes20b-4-unambiguous-files-refused.md)
- [DeficitTakesUnclaimedCapacityAndMakesARaiseLate](bugs/final21-5-deficit-takes-unclaimed-capacity.md)
- [DirectionNamedInAnotherLanguageIsIgnored](bugs/schedule-convention-in-another-language.md)
- [EarlierControllerLosesARegularReserveAtTheLevelOfARaise](bugs/ops12-4-restore-lowers-reserve-at-raise-level.md)
- [EndOfALargeRechargeIsOffsetOneEntryLate](bugs/a-m-1-short-sales-in-market-seeds.md)
- [EndedRechargeIsCountedBeyondTheLease](bugs/flaky-three-failures.md)
- [LargeStepAtTheEdgeOfASmallSaleMakesItShort](bugs/a-m-1-short-sales-in-market-seeds.md)
- [LastPriceBeforeAClockChangeAtMidnightIsOmitted](bugs/fixes20b-3-ordered-repeated-hour-loses-prices.md)
- [LimitedRechargeCountsAtItsCommandInAnEarlyOutage](bugs/final22-4-limited-recharge-overstated.md)
- [MissingSiteThatChargesHidesTheShortfallOfACall](bugs/fixes20b-6-local-charge-hides-call-shortfall.md)
- [NodeMarksItsReceiptsFromTheStartOfACut](bugs/a-m-28-isolated-node-extends-leases.md)
- [OperatorRefusesTheKeyOfARemovedNode](bugs/a-m-9-node-keys.md)
- [OrderYieldsToARechargeThatEndsBeforeTheSale](bugs/market-seeds-that-miss-a-target.md)
- [PowerOverNoReadingIsZeroDuringAnAssumedRecharge](bugs/final22-2-power-over-no-reading-is-zero.md)
- [QualityOfAnotherColumnVoidsAValidZero](bugs/fixes20b-1-other-quality-column-voids-zeros.md)
- [RechargeThatRampsBeyondTheResponseDelayIsUnderstatedInAnOutage](bugs/final22-1-long-ramp-understated.md)
- [ReleaseThatReachesARechargingSiteLateMakesABriefSaleShort](bugs/market-seeds-that-miss-a-target.md)
- [ReservesOfUnknownSitesReachTheLog](bugs/n-z-31-unknown-sites-reach-log.md)
- [RowBySiteIsCompleteBesideASignalWhileReadingsAreMissing](bugs/final22-3-rows-by-site-complete-beside-a-signal.md)
- [SaleFallsShortWhenALoadLeavesItsMargin](bugs/a-m-1-short-sales-in-market-seeds.md)
- [SignalInRepeatedTimeIsNotSettledDuringAnUpgrade](bugs/fixes7b-4-step-back-during-upgrade.md)
- [SitesThatAreCutOffJustBeforeARestartOfAllVotersAreMiscounted](bugs/lost-statements-after-a-restart-of-all-voters.md)
- [SmallSilentShareAdmitsASaleBesideAPendingCommitment](bugs/final21-6-silent-share-admits-a-sale.md)
- [StarvedGatewayLosesItsSessions](bugs/n-z-12-starved-gateway.md)
- [StatusOmitsMeasuredPowerAboveTheRating](bugs/fixes18c-2-status-shows-clamped-power.md)
- [StuckMeterPassesALimitUntilItIsFound](bugs/n-z-16-wrong-meter-near-a-limit.md)
- [UnambiguousLayoutsAreRefused](bugs/fixes20b-4-unambiguous-files-refused.md)
- [UnrelatedStartInUTCReplacesALocalStart](bugs/clients17-4-unrelated-utc-column-replaces-start.md)
- [ZoneAfterAnEmptyRegionIsIgnored](bugs/fixes20b-2-market-region-hides-zone.md)
- [ZoneNamedOnlyByItsCityIsIgnored](bugs/clients12-2-title-zone-misapplied.md)

## Tried and failed

- [AnnouncedCallIsForecastShortWhileSitesChargeForIt](bugs/core17-9-false-shortfall-of-an-announced-call.md)
- [BacklogAfterTheRetentionIsNotSettled](bugs/settle-14-backlog-after-retention.md)
- [BlackoutThatEndsInAGapAcrossTheStartOfAMonthIsSold](bugs/lead-blackout-without-readings-is-sold.md)
- [BlackoutWithinAnOutageIsNotFlaggedIfTheChargeHidesIt](bugs/fixes18b-1-unobserved-blackout-is-sold.md)
- [CallCatchesUpDespiteAnExcessInAnOutage](bugs/seed-causes-attempts.md)
- [CallCatchesUpDespiteAnExcessOfARegion](bugs/seed-causes-attempts.md)
- [CallForWholeCommitmentLacksUnstatedSelfDischarge](bugs/n-z-33-small-errors-of-a-call.md)
- [CallRunsOnAfterMetersResetInAnOutage](bugs/n-z-3-call-energy-across-leaders.md)
- [CallSuspendsASaleBesideALargerPurchase](bugs/core17-5-call-suspends-a-netted-sale.md)
- [CallTakesARegionalSaleBesideAnOrderAndAnOppositeSignal](bugs/fixes19a-8-call-takes-a-regional-sale.md)
- [CancellationMakesAnOutrankedCallMissed](bugs/fixes14b-3-outranked-call-reported-as-missed.md)
- [ChargeForAPeakThatDoesNotComeRaisesTheDemandCharge](bugs/n-z-27-charge-for-a-peak-that-does-not-come.md)
- [ChargeFromAnUnacknowledgedOrderIsSpentOnADemandLimit](bugs/seed-causes-attempts.md)
- [CheckExpectsAnOrderToSpendADeferredStackedFloor](bugs/seed-causes-attempts.md)
- [CutOffSiteAtItsFloorOmitsTheDischargeAfterACharge](bugs/core17-3-later-interval-limited-by-present-charge.md)
- [CutOffSiteKeepsItsDemandLimitAtTheStartOfAnOrder](bugs/core17-2-known-start-above-demand-limit.md)
- [DipAtTheEdgeOfAGapStaysInTheTotals](bugs/n-z-24-dip-at-the-edge-of-a-gap.md)
- [EnergyAcrossAMeterResetIsNotCounted](bugs/a-m-20-gap-energy-in-one-interval.md)
- [EnergyAroundAClockStepLiesInSkippedTime](bugs/core9-10-clock-step-understates-call.md)
- [ExpiryDuringACallWithholdsTheSharesOfReturnedSites](bugs/fixes15-3-expiry-during-a-call-withholds-shares.md)
- [HostThatStartsInASharedBlackoutCountsEnergyTwice](bugs/n-z-23-blackout-counted-twice.md)
- [LeaseThatEndsInALaterOutageIsNotReplaced](bugs/n-z-4-seeds-that-miss-a-target.md)
- [LongCallSuspendsTheRefillOfAnother](bugs/core9-3-overlapping-call-suspends-refill.md)
- [LongDowntimeMissesTheEnergyOfARecharge](bugs/clients3-1-spare-counts-recharge-twice.md)
- [NewHostMissesTheUpdateOfASlowRegisterAtAnIdleSite](bugs/fixes4-8-host-reboot-loses-slow-register.md)
- [NoSiteCompensatesAnInverterUnderLocalControl](bugs/fixes18c-1-local-control-power-not-compensated.md)
- [OrderKeepsAFloorPendingBesideAPendingCommitment](bugs/fixes13d-3-order-makes-a-raise-late.md)
- [OrderPreventsTheRefillBetweenTwoAnnouncedCalls](bugs/fixes19a-7-order-prevents-a-refill-between-calls.md)
- [OrderSpendsTheFreeChargeOfACallAfterARefill](bugs/fixes19a-6-order-spends-a-call-after-a-refill.md)
- [ReadingOfAnEvictedRunIsListedTwice](bugs/a-m-14-evicted-run-counted-twice.md)
- [RechargeOfAFloorCountsForATrade](bugs/a-m-13-recharge-counts-for-trade.md)
- [RestartedControllerGetsThePowerThatItsPredecessorStated](bugs/seed-3124-restart-gets-stated-power.md)
- [RestoredCallThatIsDeliveredHasAShortfall](bugs/ops17-lead-restored-call-stalls-or-seems-short.md)
- [RestoredSharesRetakeTheReleasedEnergyOfACall](bugs/ops17-lead-restored-call-stalls-or-seems-short.md)
- [RowBySiteIsCompleteBesideACallWhileReadingsAreMissing](bugs/final21-4-rows-by-site-complete-beside-a-call.md)
- [RowsBySiteAreEstimatesAfterTheRetention](bugs/n-z-26-two-steps-between-readings.md)
- [SaleWithoutPowerSamplesBesideABlackoutIsLostWithItsReadings](bugs/fixes13c-3-blackout-takes-a-sale.md)
- [SecondaryDriverDoesNotTakeOverWhileWritesAreRefused](bugs/fixes10a-9-secondary-loses-blackout-energy.md)
- [ShorterCallDurationPredictsAShortfallOfADeliveredSale](bugs/fixes13d-4-false-warning-for-shorter-call-duration.md)
- [SilentSolarInverterBlocksASample](bugs/fixes18b-7-meter-wait-silences-site.md)
- [SlowInvertersDelayAnOrderThatFastOnesCouldMeet](bugs/a-m-31-slow-inverters.md)
- [StallWithinARoundTripOfAnIsolatedStepLosesIt](bugs/n-z-1-stall-under-frequent-orders.md)
- [StepWhileAllVotersAreDownIsHeld](bugs/a-m-21-clock-step-during-outage.md)
- [TradeBetweenTwoRefreshesOfThePowerIsSettledAtZero](bugs/fixes13c-4-stale-power-and-register.md)
- [TwoStepsBetweenReadingsShiftEnergy](bugs/n-z-26-two-steps-between-readings.md)
- [UpdateAfterTheStartOfAMonthCountsInIt](bugs/clients9-3-slow-register-earns-nothing.md)
- [VaryingPowerOffsetMakesASaleEstimated](bugs/fixes16-2-low-discharge-taken-for-an-offset.md)

## Impossible

- [CallCatchesUpForTheStatedChargingOfStoppedSites](bugs/n-z-35-trades-after-a-partial-call.md)
- [CallGetsTooMuchBesideSitesThatWereCutOffBeforeIt](bugs/n-z-2-call-beside-frozen-controllers.md)
- [CallInASplitGetsNoShare](bugs/a-m-23-claims-that-exclude-each-other.md)
- [ControllerThatStopsUnseenCountsAsRunning](bugs/n-z-9-events-that-the-center-cannot-see.md)
- [CutWithinARoundTripOfAStepCausesALastingError](bugs/n-z-1-stall-under-frequent-orders.md)
- [DelayedWriteRunsAfterTheLease](bugs/n-z-22-late-inverter-write.md)
- [FailedBatteryIsReplacedFromTheEnergyOfACall](bugs/known-calls-in-deficits.md)
- [MajorityWithIntactDisksServes](bugs/a-m-36-reboot-with-one-voter-down.md)
- [NodeWithoutQuorumRefusesATokenWhoseRevocationItMissed](bugs/n-z-32-lagging-node-token.md)
- [PowerOffsetMakesAChargeEstimated](bugs/fixes16-2-low-discharge-taken-for-an-offset.md)
- [RechargeBehindAnUplinkCutIsNotOffset](bugs/n-z-9-events-that-the-center-cannot-see.md)
- [RecoveryRepeatsAnUnreportedEvent](bugs/ops2-6-recovery-repeats-event.md)
- [ReserveRaisedDuringACallTakesItsEnergy](bugs/core3-2-raise-during-call.md)
- [RestoreRefusesASiteKeyThatWasRevokedLater](bugs/a-m-8-restore-admits-revoked-key.md)
- [SlowDownlinkDatesStoredReadingsEarly](bugs/n-z-25-slow-link-dates-early.md)
- [UninterruptedLowDischargeIsTakenForAPowerOffset](bugs/fixes16-2-low-discharge-taken-for-an-offset.md)
- [UnreachableInverterThatHasStoppedCountsAsRecharging](bugs/clients17-1-modbus-cut-hides-recharge.md)
- [VoterWithoutQuorumFollowsNoUnmarkedGateway](bugs/a-m-30-unmarked-gateway.md)
