package mutation

// roundMutants break the rules of the leader's planning.
var roundMutants = []mutant{
	{
		"L1 leader applies a round before its commit",
		expectViolation("P3: node"),
		[]replacement{
			{
				"control/round/leader.go",
				"plan.Commands = append(plan.Commands, command)",
				"plan.Commands = append(plan.Commands, command); if command.Kind == fleet.KindLease { l.State.Apply(l.State.Version.Index, l.term, command) }",
			},
		},
	},
	{
		"L3 only the leader notes anchors",
		expectViolation("L3: "),
		[]replacement{
			{
				"control/round/engine.go",
				"r.anchorAppliedAt[site] = now",
				"if r.leader != nil { r.anchorAppliedAt[site] = now }",
			},
		},
	},
	{
		"L3 failover restarts the wait",
		detector{"simulation/dst", "TestLeaderChangesDoNotPostponeExpiry", "lease state 45 s after the cut"},
		[]replacement{
			{
				"control/round/engine.go",
				"r.leader = newLeader(r, term, random, now)",
				"r.Restore(r.State, now); r.leader = newLeader(r, term, random, now)",
			},
		},
	},
	{
		"L3 snapshot skips the wait",
		detector{"control/round", "TestRestoredReplicaWaitsAFullLease", "lease state before the full wait"},
		[]replacement{
			{
				"control/round/engine.go",
				"r.anchorAppliedAt = append(r.anchorAppliedAt, now)",
				"r.anchorAppliedAt = append(r.anchorAppliedAt, 0)",
			},
		},
	},
	{
		"E4 silent site is replaced before its expiry",
		detector{"control/round", "TestSharesMoveOnlyAfterSureExpiryDespiteElections", "before sure expiry"},
		[]replacement{
			{"control/round/shares.go", "if !row.Counted ||", "if !row.Counted || !record.IsReachable(v.Now) ||"},
		},
	},
	{
		"E5 contact before the request counts",
		expectViolation("E5: .* without contact"),
		[]replacement{
			{
				"control/round/evidence.go",
				"check.firstToken <= record.Status.ProbeToken && record.Status.ProbeToken <= c.token",
				"true",
			},
		},
	},
	{"E5 a report that echoes an earlier message counts", detector{
		"control/round", "TestReportIsEvidenceOnlyIfItEchoesRecentMessageAfterRequest", "Should be false",
	}, []replacement{
		{"control/round/evidence.go", "record.ContactAt > check.startedAt", "record.ReceivedAt > check.startedAt"},
	}},
	{"E5 split ignores the silent share", expectViolation("P4: a lowering is saved"), []replacement{
		{"control/round/split.go", "exceedsPercent(silent.shares, total.shares, v.State.Split.FleetPercent)", "false"},
	}},
	{"E5 a raise ends in a split",
		detector{"control/round", "TestRaiseEndsOnlyWithContactAndNoSplit", "client reserve of site"}, []replacement{
			{"control/round/raises.go", ` && l.checks.findSplit(state.check, view) == ""`, ""},
		}},
	{"D1 first sites back replace the others",
		detector{"control/round", "TestFirstSitesBackKeepTheirFreeCharge", "share changes"}, []replacement{
			{"control/round/shares.go", " || now.Sub(c.endedAt) < lease.Duration", ""},
		}},
	{"D1 contingency takes an order's charge",
		detector{"control/round", "TestHeldOrderOutranksRestoringTheContingency", "power after"}, []replacement{
			{"control/round/shares.go", "l.addClaims(view, sites, isSplit)", ""},
		}},
	{"D3 a silent site's range omits its unacknowledged setpoints",
		detector{"simulation/dst", "TestRangeCoversAStepWithinARoundTripOfACut", "shown"},
		[]replacement{{"control/round/power_bounds.go", "powers = powers.Join(site.Doubt.Setpoints)", ""}}},
	{"D3 a silent site's range omits the drift of its clock",
		detector{"control/round", "TestRangeCoversEachStatedPowerThatASiteMayHoldNow", "Not equal"},
		[]replacement{{"control/round/stated_range.go", "lease.BoundDrift(age)", "0*age"}}},
	{"D3 a silent site's range omits the steps of an extended lease",
		detector{"simulation/dst", "TestRangeCoversAnOrderThatStartsWithinAnExtendedLease", "shown"},
		[]replacement{{"control/round/power_bounds.go", "doubt.Setpoints = doubt.Setpoints.Join(steps)", ""}}},
	{"D3 a silent site's range omits a recharge to an unacknowledged floor",
		detector{"simulation/dst", "TestRangeCoversARechargeBehindAnUplinkCut", "shown"},
		[]replacement{{"control/round/power_bounds.go", "powers = powers.Extend(-site.RatedPower).Extend(0)", ""}}},
	{"D2 a lapse leaves the demand limit suspended",
		detector{"simulation/dst", "TestLapseOfAnOrderRestoresTheDemandLimit", "power after the lapse"},
		[]replacement{{"site/controller/timetable.go", "&f.demands, &f.lapseDemands", "&f.demands, &f.demands"}}},
	{"D3 a silent site's lease end is answered late",
		detector{"control/round", "TestLeaseEndsOfSilentSitesAreInOtherTimetablesAheadOfTime", "power at"},
		[]replacement{{"control/round/corrections.go", "getNow() + lease.Duration", "getNow()"}}},
	{"D1 an order keeps a sale from recharging",
		detector{"control/round", "TestOrdersAndSignalsYieldToTheRechargeOfASale", "sold energy"}, []replacement{
			{"control/round/reservation.go", "ListRecharges(interval.Start)", "ListRecharges(interval.Start)[:0]"},
		}},
	{"D4 plans spend sold energy",
		detector{"control/round", "TestPlansAndContingencyYieldToSoldEnergy", "sold power"}, []replacement{
			{"control/round/reservation.go", "site.Preferred = power.Clamp(site.Preferred)", ""},
		}},
	{"D4 contingency takes sold energy",
		detector{"control/round", "TestPlansAndContingencyYieldToSoldEnergy", "sold power"}, []replacement{
			{"control/round/shares.go", "l.addClaims(view, sites, isSplit)", ""},
		}},
	{"D4 an order takes sold energy",
		detector{"control/round", "TestOrdersAndSignalsTakeSoldEnergyOnlyByOption", "sold energy"}, []replacement{
			{"control/round/selection.go", "l.withholdSoldEnergy(view, intervals[position])", ""},
		}},
	{"E5 a late task lowers shares on old evidence",
		detector{"control/round", "TestLateTaskLowersNothingOnOldEvidence", "shares were lowered"},
		[]replacement{{"control/round/reserve_task.go", "age > maxTaskAge", "false && age > maxTaskAge"}}},
	{"E5 a verdict decides a later lowering",
		detector{"control/round", "TestVerdictDecidesNoLoweringThatArrivedDuringItsTask", "Not equal"},
		[]replacement{{"control/round/evidence.go", "checks.lowerings[:verdict.count] {", "checks.lowerings {"}}},
	{"E5 a verdict counts each check's silent sites alone",
		detector{"control/round", "TestVerdictOnManyLoweringsEqualsTheirSeparateChecks", "Not equal"},
		[]replacement{{"control/round/evidence.go", "silent.addTally(&added[index])",
			"silent = newSiteTally(view); silent.addTally(&added[index])"}}},
	{"E2 a loss of charge is a routine status",
		detector{"control/contact", "TestOnlyAStatusThatContinuesThePreviousOneIsRoutine", "lost charge"},
		[]replacement{{"control/contact/routine.go", "status.Held == before.Held", "true"}}},
	{"L6 a routine status renews no overdue lease",
		detector{"control/round", "TestRoutineStatusRenewsALeaseThatHasWaitedForItsAnchor", "Not equal"},
		[]replacement{{"control/round/status_backlog.go", "l.leases.overdue.contains(site)", "false"}}},
	{"E5 a task's verdict outlasts a loss of shares",
		detector{"control/round", "TestLossOfSharesDuringATaskRevealsASplit", "refusal"},
		[]replacement{{"control/round/evidence.go", "max(c.minConfirmed, minConfirmed)", "min(0, minConfirmed)"}}},
	{"E5 a task's verdict outlasts a first lease",
		detector{"control/round", "TestEntryDuringATaskRevealsASplit", "refusal"},
		[]replacement{{"control/round/split_inputs.go", "row.State != escrow.Leased", "row.State == escrow.Retired"}}},
	{"E5 a call's release splits the fleet",
		detector{"control/round", "TestCallCreatesNoSplitForTheNextCall", "of confirmed shares are out of contact"},
		[]replacement{{"control/round/split.go", "v.State.Sites[index].ShareBeforeCalls", "0"}}},
	{"D5 refill yields to orders past its deadline",
		detector{"control/round", "TestCallSpendsWholeCommitmentAndRefills", "at the deadline"}, []replacement{
			{"control/round/charging.go", "ActiveCommitment + urgentRefill", "ActiveCommitment + 0*urgentRefill"},
		}},
	{"R4 leader writes before every member is upgraded", detector{
		"control/round", "TestClusterVersionRisesOnlyOnceEveryMemberSupportsIt", "commands while a member",
	}, []replacement{
		{"control/round/version.go", "if !l.CanWriteEntries() {", "if false {"},
	}},
}
