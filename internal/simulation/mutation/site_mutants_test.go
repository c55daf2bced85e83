package mutation

// siteMutants break the rules of the site controller and the protocol.
var siteMutants = []mutant{
	{
		"L1 site applies an older version",
		expectViolation("P3: .* applies version"),
		[]replacement{
			{
				"site/controller/controller.go",
				"!c.envelope.Version.Before(envelope.Version)",
				"c.envelope.Version == envelope.Version",
			},
		},
	},
	{
		"L1 version order ignores the epoch",
		detector{"site/controller", "TestInadmissibleEnvelopeIsAnsweredButNotApplied", "Version is 0.1000"},
		[]replacement{
			{"protocol/lease/envelope.go", "v.Epoch != other.Epoch", "false"},
		},
	},
	{
		"L2 lease starts at receipt",
		expectViolation("S2: .* discharges until|P4: .* after its lease deadline"),
		[]replacement{
			{
				"site/controller/controller.go",
				"lease.ComputeEnd(c.reports[index].sentAt,",
				"lease.ComputeEnd(now.Instant,",
			},
		},
	},
	{"L2 lease has no margin for drift", expectViolation("S2: .* discharges until"), []replacement{
		{"protocol/lease/timing.go", "duration - duration/driftDivisor - ReportInterval", "duration"},
	}},
	{
		"L2 site applies an expired envelope",
		detector{"site/controller", "TestInadmissibleEnvelopeIsAnsweredButNotApplied", "Version is 1.2"},
		[]replacement{
			{"site/controller/controller.go", "if now.Instant >= leaseEnd {", "if false {"},
		},
	},
	{"L3 expiry after 25 s", expectViolation("L3: "), []replacement{
		{"protocol/lease/timing.go", "Duration + Duration/driftDivisor + expiryGuard", "Duration - expiryGuard"},
	}},
	{
		"L5 fallback drops the share",
		expectViolation("P1: |E1: "),
		[]replacement{
			{
				"site/controller/controller.go",
				"c.mode = wire.ModeFallback",
				"c.mode, c.floors.Share = wire.ModeFallback, 0",
			},
		},
	},
	{"L5 fallback keeps the setpoint", expectViolation("S2: .* isLeased=false"), []replacement{
		{"site/controller/regulator.go", "if now >= target.leaseEnd {", "if !target.hasFloor {"},
	}},
	{
		"E1 held energy includes outstanding discharge",
		detector{"site/controller", "TestRefusedCommandCountsTheOutstandingDischarge", "charge above Held"},
		[]replacement{
			{"site/controller/regulator.go", "-r.computeOutstanding(command)", ""},
		},
	},
	{"a meter's lag feeds back",
		detector{"site/controller", "TestMeterLoopIsStableForEveryDelayAndInterval", "power.* is"},
		[]replacement{{"site/controller/load.go", "now.Sub(o.time) < maxAge", "o.time == now"}},
	},
	{"a stuck meter is trusted",
		detector{"site/controller", "TestStuckMeterIsLostUntilItsReadingChanges", "stuck meter is"},
		[]replacement{{"site/controller/load.go", "return e.repetition.isStuck || ", "return "}},
	},
	{"one reading starts the battery",
		detector{"site/controller", "TestImplausibleReadingStartsNoPower", "power is"},
		[]replacement{{"site/controller/load.go", "now.Sub(e.step.time) < requiredDuration", "requiredDuration < 0"}},
	},
	{"a reversed meter is trusted again",
		detector{"site/controller", "TestVaryingMeterThatDoesNotFollowTheBatteryIsLost", "power is"},
		[]replacement{{"site/controller/meter_checks.go", "= 24 * time.Hour", "= 5 * time.Minute"}},
	},
	{"D3 an isolated node extends a lease", detector{"simulation/dst", "TestIsolatedNodeExtendsNoLease", "outlasts"},
		[]replacement{{"site/controller/session.go", "!message.IsIsolated && ", ""}}},
	{
		"D2 any confirmation cancels a lapse",
		detector{
			"site/controller",
			"TestUnconfirmedStepLapsesToThePowerThatItsEnvelopeNames",
			"power after the lapse is",
		},
		[]replacement{{"site/controller/timetable.go", "!f.confirmed.Before(f.lapse.Step)", "f.confirmed.Index != 0"}},
	},
	{
		"D3 a renewal that changes the statement gets no status",
		detector{
			"site/controller",
			"TestRenewalWithAReceiptIsAnsweredOnlyIfItChangesTheStatement",
			"answers to a late",
		},
		[]replacement{{"site/controller/statement.go", "c.reportedEnd <= c.grantedEnd+tickTolerance", "true"}},
	},
	{"S4 the loss of an earlier island releases the share",
		detector{"site/controller", "TestIslandUsesTheShareOnlyOnceItsOwnLossIsSaved", "lowest charge is"},
		[]replacement{{"site/controller/island.go", " && reportedAt >= i.since", ""}}},
	{"S2 command outlasts the lease", expectViolation("S2: "), []replacement{
		{"site/controller/regulator.go", "min(CommandTimeout, g.leaseEnd.Sub(now))", "CommandTimeout"},
	}},
	{"S2 discharge lasts until the lease ends", expectViolation("S2: "), []replacement{
		{"site/controller/regulator.go", "min(CommandTimeout, g.leaseEnd.Sub(now))", "g.leaseEnd.Sub(now)"},
	}},
	{"S2 command runs through the floor", expectViolation("P1: "), []replacement{
		{"site/controller/regulator.go", "r.computeTimeout(now, command.Power, isForced)", "CommandTimeout"},
	}},
	{
		"S2 unknown charge permits discharge",
		detector{"site/controller", "TestLastingLossOfChargeLowersHeld", "true power is"},
		[]replacement{
			{"site/controller/regulator.go", "if !r.isChargeValid() {", "if false {"},
		},
	},
	{"S2 an untested reversion timer is trusted",
		detector{"site/device/sunspec", "TestOnlyAProvenTimerPermitsPower", "An error is expected"}, []replacement{
			{"site/device/sunspec/timertest.go", ", fault: wire.FaultTimerUntested}", "}"},
		}},
	{"E8 a tripped battery confirms its share",
		detector{"site/controller", "TestUndeliverableEnergyConfirmsNoShare", "Held is"}, []replacement{
			{"site/controller/health.go", "case r.getFaults()&wire.FaultsWithoutReserve != 0, ", "case "},
		}},
	{"S4 an island spends a leased share",
		detector{"site/controller", "TestIslandKeepsTheShareUntilTheCenterLowersIt", "lowest charge is"}, []replacement{
			{"site/controller/island.go", "if i.isShareReleased {", "if true {"},
		}},
	{"S4 one islanded sample releases the client's reserve",
		detector{"site/controller", "TestBriefEvidenceOfAnIslandReleasesNothing", "MinimumReserve is"}, []replacement{
			{"site/controller/island.go", " && now.Sub(i.since) >= confirmationTime", ""},
		}},
	{
		"S3 anchor of another boot is accepted",
		detector{"site/controller", "TestRestartRevivesNoLease", "Mode is"},
		[]replacement{
			{
				"site/controller/controller.go",
				"report.anchor == envelope.Anchor",
				"report.anchor.Sequence == envelope.Anchor.Sequence",
			},
		},
	},
	{
		"S3 restarted site assumes a floor of zero",
		detector{"site/controller", "TestSelfDischargeNeverEntersTheGuardBandWithoutALease", "lowest charge is"},
		[]replacement{
			{"site/controller/controller.go", "hasFloor: c.mode != wire.ModeHold", "hasFloor: true"},
		},
	},
	{
		"P6 expired site keeps the share of a moved inverter",
		detector{"control/round", "TestExpiredSiteEnforcesNoShareIfAnotherSiteHasItsInverter", "Not equal"},
		[]replacement{{"control/fleet/inverters.go", "len(sites) == 2", "len(sites) == 0"}},
	},
	{
		"P6 secondary controller keeps its meter checkpoint",
		detector{
			"site/controller",
			"TestSecondHostThatRestartsCountsNoEnergyAndConfirmsNoShare",
			"energy of the second",
		},
		[]replacement{{"site/controller/site.go", "s.controller.regulator.isSecondary", "false"}},
	},
	{
		"S5 site recharges while it is out of service",
		expectViolation("S5: "),
		[]replacement{
			{
				"site/controller/controller.go",
				"isStop: c.stop == lease.StopOutOfService ||",
				"isStop: c.stop == lease.StopOutOfService && c.regulator.rechargePower == 0 ||",
			},
		},
	},
	{
		"S5 site forgets its stop in a restart",
		detector{"site/controller", "TestNothingStartsAStoppedBattery", "true power is"},
		[]replacement{{"site/controller/controller.go", "c.stop, c.isStopInDoubt = ", "_, c.isStopInDoubt = "}},
	},
	{
		"S5 site with an empty disk assumes that it is in service",
		detector{"site/controller", "TestControllerWithAnEmptyDiskStartsNoPowerUntilItsFirstEnvelope", "true power is"},
		[]replacement{{"site/controller/controller.go", "c.stop, c.isStopInDoubt = ", "c.stop, _ = "}},
	},
	{
		"S5 site with an old disk assumes that it is in service",
		detector{"site/siteruntime", "TestOldOrEmptyDataDirectoryDoesNotEndAStop", "the loaded stop"},
		[]replacement{{"site/siteruntime/stop_marker.go", "m.initialKind = witness.readKind()", ""}},
	},
	{
		"S5 site is shown out of service without a rest",
		detector{"simulation/dst", "TestChargingSiteStopsBeforeItIsShownOutOfService", "S5: .* shows as"},
		[]replacement{
			{"control/round/service.go", `v.GetDrainCause(site) != ""`, "false"},
		},
	},
	{
		"T1 site discards a dropped reading",
		expectViolation("T1: "),
		[]replacement{
			{
				"site/controller/session.go",
				"s.session.upload.handleReceipt(receipt)",
				"s.config.Spool.ConfirmReadings(receipt.Dropped); s.session.upload.handleReceipt(receipt)",
			},
		},
	},
	{
		"T2 site does not mark a reset",
		detector{"site/controller", "TestMeterDiscontinuitiesAddNoEnergy", "register is"},
		[]replacement{
			{"site/controller/measurements.go", "result == verdictStep", "false"},
		},
	},
}
