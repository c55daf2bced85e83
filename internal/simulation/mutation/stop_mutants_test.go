package mutation

// stopMutants break the rules of an operator's stop.
var stopMutants = []mutant{
	{"G3 site recharges to a pending floor under a stop", expectViolation("G3: .* runs at"), []replacement{
		{"site/controller/regulator.go", "allowed.Clamp(r.getOperatorStopPower())", "allowed.Clamp(-r.rechargePower)"},
	}},
	{
		"G3 site replaces no self-discharge under a stop",
		detector{"site/controller", "TestOperatorStopReplacesOnlySelfDischarge", "charge under the stop"},
		[]replacement{{"site/controller/regulator.go", "allowed.Clamp(r.getOperatorStopPower())", "allowed.Clamp(0)"}},
	},
	{
		"G3 resumption ends the other stops of its sites",
		detector{"control/round", "TestSiteRunsOnlyOnceNoStopContainsIt", "stopped sites"},
		[]replacement{{
			"control/fleet/stops.go", "t.Stops.Open, func(stop Stop) bool { return stop.ID == id }",
			"t.Stops.Open, func(stop Stop) bool { return stop.Scope == scope }",
		}},
	},
	{
		"G3 new site misses the stop of its region",
		detector{"control/round", "TestStopFollowsTheSitesThatEnterAndLeaveItsScope", "stopped sites"},
		[]replacement{{"control/fleet/sites.go", "t.applyStops(slices.Values(result.Sites))", ""}},
	},
	{"G3 envelope lacks its stop", expectViolation("G3: .* has the stop kind"), []replacement{
		{"control/fleet/stops.go", "isOutOfService || row.IsBlocked", "isOutOfService"},
	}},
	{
		"G3 lowering counts blocked reserve",
		detector{
			"control/round",
			"TestLedgerKeepsABlockedShareAndDoesNotCountItForALowering",
			"a lowering beside a stop",
		},
		[]replacement{{"control/escrow/ledger.go", "remaining := l.GetDeliverable() -", "remaining := l.Confirmed -"}},
	},
	{
		"G3 blocked share moves",
		detector{"control/round", "TestLedgerKeepsABlockedShareAndDoesNotCountItForALowering", "a blocked share"},
		[]replacement{{"control/escrow/ledger.go", "case row.IsBlocked:", "case false:"}},
	},
	{
		"G3 blocked share is not replaced",
		detector{
			"simulation/dst",
			"TestOtherSitesReplaceAStoppedShareUntilTheResumption",
			"the reserve outside the stop",
		},
		[]replacement{{"control/round/shares.go", "!row.Counted || row.IsBlocked", "!row.Counted"}},
	},
	{
		"G3 stop withholds other shares from a call",
		detector{
			"simulation/dst",
			"TestCallTakesTheSharesOutsideAStopThatBlocksPartOfTheCommitment",
			"energy of the call",
		},
		[]replacement{{"control/fleet/call_energy.go", "extraDeficit += t.Ledger.Blocked.Confirmed", ""}},
	},
	{
		"G3 silent site is shown as stopped",
		detector{"simulation/dst", "TestStopIsSavedInASplitAndOutlastsEveryRestart", "G3: .* shows as stopped"},
		[]replacement{{"control/round/stops.go", "return RunningNoContact", `return ""`}},
	},
	{
		"G3 retired site is shown as stopped",
		detector{
			"simulation/dst",
			"TestStopListsARetiredSiteWithTheEndOfItsOfflineTimetable",
			"G3: .* holds its timetable",
		},
		[]replacement{{"control/round/stops.go", "return RunningRetired", `return ""`}},
	},
	{
		"G3 site in a blackout is shown as stopped",
		detector{"control/round", "TestZeroPowerConfirmsNoRestInABlackoutOrUnderForeignControl", "cause for"},
		[]replacement{{"control/round/stops.go", "return RunningBlackout", `return ""`}},
	},
	{
		"G3 recovery ends a stop that its data lacks",
		detector{"control/round", "TestRecoveryAdoptsTheStopsThatItsDataLacks", "stopped sites after a recovery"},
		[]replacement{{"control/fleet/recovery.go", "t.adoptOperatorStops()", ""}},
	},
	{
		"G3 recovery loses no offline timetable",
		detector{"control/round", "TestStopListsASiteForEveryTimetableThatARecoveryMayHaveLost", "latest end after"},
		[]replacement{{"control/round/offline_reads.go", "Add(lease.MaxOfflineDuration)", "Add(lease.Duration)"}},
	},
	{
		"F1 range omits a timetable that a recovery has lost",
		detector{"control/round", "TestRangeOfASilentSiteHoldsEveryTimetableThatARecoveryMayHaveLost", "range after a"},
		[]replacement{{"control/round/power_bounds.go", "&& v.MayHaveLostTimetables()", "&& false"}},
	},
	{
		"G3 stop trusts a dismissal",
		detector{"control/round", "TestStopListsARetiredSiteWhoseDismissalMayBeLost", "cause after a dismissal"},
		[]replacement{
			{"control/round/stops.go", "Retired && hasStop:", "Retired && (hasStop || record.Closure != 0):"},
		},
	},
	{
		"G3 recovery trusts a saved stop to explain a reported one",
		detector{"control/round", "TestRecoveryAdoptsAStopBehindAStopThatHasEndedSince", "stopped sites"},
		[]replacement{{"control/fleet/stops.go", "row.IsBlocked && !t.AdoptsEveryReportedStop()", "row.IsBlocked"}},
	},
	{
		"G1 renewal ends a departure",
		detector{"control/round", "TestNewLimitCountsASiteUntilItConfirmsItsDeparture", "before the confirmation"},
		[]replacement{{"control/round/moves.go", " && v.hasAppliedInEpoch(site, saved.MoveVersion)", ""}},
	},
	{
		"G3 stop trusts a measurement from before a start",
		detector{"site/controller", "TestOperatorStopDoubtsOnlyAMeasurementThatMayPredateAStart", "after a run of"},
		[]replacement{{"site/controller/regulator.go", "r.recordStart(command)", ""}},
	},
	{
		"G3 stop trusts the release of an offline part",
		detector{"control/round", "TestStopStatesTheEndOfATimetableThatEvidenceHasReleased", "end of a released"},
		[]replacement{{"control/fleet/offline.go", "t.Sites[site].ReleasedOfflineEnd = t.BoundOfflineEnd(site)", ""}},
	},
	{
		"G1 site leaves its region with an offline part",
		detector{"simulation/dst", "TestSiteKeepsItsRegionUntilItsOfflineTimetableEnds", "a move with an offline part"},
		[]replacement{{"control/fleet/maintenance.go", "t.Offline.FindPart(index) != nil", "false"}},
	},
}
