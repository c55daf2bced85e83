package mutation

var (
	allowanceDetector    = detector{"control/allowance", "TestEnforcedLimitHoldsUnderRandomFaults", "under a limit of"}
	confirmationDetector = detector{
		"site/controller",
		"TestLowerAllowanceIsConfirmedOnlyOnceItHolds",
		"Should be false",
	}
)

// limitMutants break the rules of limits.
var limitMutants = []mutant{
	{
		"G2 site keeps its leased allowance without a lease",
		detector{"site/controller", "TestAllowanceBoundsEveryCauseOfPower", "Not equal"},
		[]replacement{{"site/controller/allowance.go", "if at < g.allowanceEnd {", "if true {"}},
	},
	{
		"G2 command outlasts its allowance",
		detector{"site/controller", "TestLeasedAllowanceEndsInTimeWithoutTheController", "Should be zero"},
		[]replacement{
			{"site/controller/allowance.go", "command.Timeout = min(command.Timeout,", "_ = min(command.Timeout,"},
		},
	},
	{
		"G2 restarted site forgets that it has an allowance",
		detector{"site/controller", "TestRestartedSiteStartsNoPowerUntilItsAllowanceArrives", "true power|Not equal"},
		[]replacement{
			{
				"site/controller/controller.go",
				"c.awaitsAllowance = lease.StopNone, true",
				"c.awaitsAllowance = lease.StopNone, false",
			},
		},
	},
	{"G2 site confirms before its marker is durable", confirmationDetector, []replacement{
		{"site/controller/controller.go", "(c.isStopDurable || c.stopMarker == nil)", "true"},
	}},
	{"G2 site confirms without a measurement", confirmationDetector, []replacement{
		{"site/controller/allowance.go", "return isMeasured &&", "return (isMeasured || true) &&"},
	}},
	{
		"G2 site confirms while a longer command runs",
		detector{"site/controller", "TestEarlierEndIsConfirmedOnlyOnceTheRunningCommandFitsIt", "Should be false"},
		[]replacement{
			{"site/controller/allowance.go", "r.getAllowedRange(end-1, target)", "r.getAllowedRange(now, target)"},
		},
	},
	{"G2 lowering counts before its confirmation", allowanceDetector, []replacement{
		{"control/allowance/grant.go", "if !r.Current.isWithin(next, now) {", "if false {"},
	}},
	{
		"G2 log saves an outdated raise",
		detector{"control/allowance", "TestOutdatedPlanCannotBreakAStricterLimit", "Should be zero"},
		[]replacement{
			{
				"control/allowance/counter.go",
				"if next = c.fitGrant(position, row, next); next == row.Current",
				"if next == row.Current",
			},
		},
	},
	{"G2 allowance outlasts a drop of its limit", allowanceDetector, []replacement{
		{"control/allowance/counter.go", "first != Never {", "first == 0 {"},
	}},
	{"G2 steps have no guard for the calendar's error", allowanceDetector, []replacement{
		{"control/allowance/limit.go", "CalendarGuard = 5 * time.Second", "CalendarGuard = 0 * time.Second"},
	}},
	{"G2 allowance has no guard for its anchor's time", allowanceDetector, []replacement{
		{"control/allowance/grant.go", "at < g.Until.Add(lease.AnchorTimeGuard)", "at < g.Until"},
	}},
	{
		"G1 site leaves a limit before its confirmation",
		allowanceDetector,
		[]replacement{
			{
				"control/allowance/counter.go",
				"if scope.ContainsPath(departure.Path) {",
				"if scope.ContainsPath(departure.Path) && false {",
			},
		},
	},
	{
		"G2 earlier envelope confirms a lowering",
		detector{"simulation/dst", "TestCutBeforeALoweringKeepsTheLimitPending", "G2: |Should be empty"},
		[]replacement{
			{
				"control/round/limit_sites.go",
				"status.KeepsAllowance && !status.Version.Before(row.Version) &&",
				"status.KeepsAllowance &&",
			},
		},
	},
	{
		"G1 limit omits a retired site that follows an offline timetable",
		detector{"control/round", "TestLimitCountsARetiredSiteThatMayFollowAnOfflineTimetable", "Not equal"},
		[]replacement{{"control/allowance/book.go", "case !member.IsDisconnected &&", "case !member.IsRetired &&"}},
	},
	{
		"G1 new limit omits a site that has left its scope without contact",
		detector{"control/round", "TestNewLimitCountsASiteThatLeftItsScopeWithoutContact", "Not equal"},
		[]replacement{{"control/allowance/book.go", "range member.FormerPaths {", "range member.FormerPaths[:0] {"}},
	},
	{
		"G2 restore trusts the saved allowances",
		detector{"control/round", "TestRestoredLimitCountsEachSiteAtItsRatingUntilItConfirms", "Not equal"},
		[]replacement{{"control/fleet/recovery.go", "s.Limits.StartEpoch(s.Version)", ""}},
	},
	{
		"G2 earlier release counts at its allowance",
		detector{"control/round", "TestSiteOfAnEarlierReleaseCountsAtItsRating", "Not equal|Max difference"},
		[]replacement{
			{"control/round/limit_sites.go", "!row.IsConfirmed() && status.KeepsAllowance &&", "!row.IsConfirmed() &&"},
		},
	},
	{
		"G2 admission ignores limits",
		detector{"control/capability", "TestOffersAndAdmissionFollowTheStepsOfALimit", "Expected value not to be nil"},
		[]replacement{{"control/capability/solve.go", "if supply.ceilingParts != nil {", "if false {"}},
	},
	{
		"G3 limited share counts as deliverable",
		detector{
			"simulation/dst",
			"TestCallGetsItsEnergyBesideALimitThatBlocksShares",
			"Max difference|the reserve outside",
		},
		[]replacement{{"control/escrow/blocked.go", "return min(reserve, r.MaxDeliverable)", "return reserve"}},
	},
}
