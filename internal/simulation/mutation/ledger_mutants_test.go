package mutation

// ledgerMutants break the rules of the ledger and the replicated state.
var ledgerMutants = []mutant{
	{"acknowledged alarm hides a new failure",
		detector{"center/api", "TestAcknowledgementSurvivesFlappingAndHidesNoNewFailure", "2 device_fault"},
		[]replacement{{"control/alarmlog/alarmlog.go", " || !open.PresentScope.Contains(condition.Scope)", ""}},
	},
	{
		"R6 a step back repeats a schedule",
		detector{"control/round", "TestScheduleDeliversNoTimeTwiceAfterAStepBack", "expected 0 W"},
		[]replacement{
			{"control/fleet/calendar.go", "t.Schedules.markDelivered(steppedAt)", ""},
		},
	},
	{
		"L4 expiry ignores its anchor",
		detector{
			"control/round",
			"TestRenewalSurvivesExpiryAndReassignmentInEveryOrder",
			"the site holds a live lease",
		},
		[]replacement{
			{"control/escrow/ledger.go", " && row.Anchor == anchor", ""},
		},
	},
	{"E1 raise counts when granted", expectViolation("E1: "), []replacement{
		{"control/escrow/ledger.go", "= share, min(row.Confirmed, share)", "= share, share"},
	}},
	{
		"E1 acknowledgement of superseded floors counts",
		detector{
			"control/escrow",
			"TestLoweringCountsAtOnceAndVoidsOlderAcknowledgements",
			"expected 400, 400 Wh, actual 600",
		},
		[]replacement{
			{"control/escrow/row.go", " || ack.Version.Before(r.FloorsVersion)", ""},
		},
	},
	{"E1 client energy counts as share", expectViolation("E1: "), []replacement{
		{"control/escrow/row.go", "held-accounting.GetShareOffset(r.ActiveBase)", "held"},
	}},
	{"E2 lowering counts when acknowledged", expectViolation("E1: "), []replacement{
		{"control/escrow/ledger.go", "= share, min(row.Confirmed, share)", "= share, row.Confirmed"},
	}},
	{
		"E2 reported loss is ignored",
		expectViolation("E1: "),
		[]replacement{
			{
				"control/escrow/row.go",
				"heldShare := r.computeHeldShare(ack.Held, accounting)",
				"heldShare := max(r.Confirmed, r.computeHeldShare(ack.Held, accounting))",
			},
		},
	},
	{
		"E3 retirement ignores the commitment",
		detector{"control/escrow", "TestLoweringStopsAtCommitment", "below the commitment, actual <nil>"},
		[]replacement{
			{"control/escrow/ledger.go", "row.Confirmed > 0 {", "false {"},
		},
	},
	{"E3 removal ignores an unconfirmed share",
		detector{"control/escrow", "TestUnconfirmedShareIsNotRemovedInADeficit", "below the commitment, actual <nil>"},
		[]replacement{{"control/escrow/ledger.go", "l.GetDeficit() == 0", "true"}}},
	{
		"E3 ledger ignores the contingency",
		detector{"control/escrow", "TestLoweringKeepsContingencyThatWasMet", "expected a contingency that is met"},
		[]replacement{
			{"control/escrow/ledger.go", "actual >= required && actual-decrease < required", "decrease < 0"},
		},
	},
	{
		"E3 ledger trusts an allocator that releases too much",
		expectViolation("P2: "),
		[]replacement{
			{
				"control/escrow/ledger.go",
				"isIncrease := share > row.Granted",
				"isIncrease := share > row.Granted; l.updateRow(site, func(r *Row) { r.Confirmed = min(r.Confirmed, share) })",
			},
			{"control/allocator/lower.go", "l.grants[index] = b.share", "l.grants[index] = b.share / 2"},
		},
	},
	{"E4 expiry removes the share", expectViolation("E4: "), []replacement{
		{"control/escrow/ledger.go", "= Expired, false, version", "= Expired, false, version; row.Granted = 0"},
	}},
	{"E5 lowering is saved in a split", expectViolation("P4: a lowering is saved"), []replacement{
		{"control/fleet/requests.go", `if evidence.Split != "" {`, "if false {"},
	}},
	{"E3 a dead site leaves service before it is replaced",
		detector{"control/round", "TestDeadSitesStayInTheEnforcedReserveUntilTheyAreReplaced", "reserve deficit"},
		[]replacement{
			{"control/escrow/service.go", "row.Confirmed > 0 && !isCovered", "row.Confirmed < 0 && !isCovered"},
		}},
	{
		"E5 evidence of an earlier term counts",
		detector{"control/round", "TestEvidenceOfAnotherTermIsVoid", "row: expected"},
		[]replacement{
			{"control/fleet/requests.go", " || request.Evidence.Term != t.term", ""},
		},
	},
	{
		"E5 allocator needs no evidence",
		detector{"control/round", "TestEvidenceOfAnotherTermIsVoid", "row: expected"},
		[]replacement{
			{"control/fleet/apply.go", "command.EvidenceTerm != t.term || ", ""},
		},
	},
	{
		"E5 terms need no evidence",
		detector{"control/round", "TestTermsThatReduceTheCountedReserveAreRefusedInASplit", "expected code"},
		[]replacement{
			{"control/fleet/terms_lowering.go", "s.ChecksRecounts()", "false"},
		},
	},
	{"E5 shares are recounted in a split",
		detector{"control/round", "TestPendingRecountWaitsForEvidence", "recounted in a split"},
		[]replacement{{"control/fleet/recount.go", "!t.ChecksRecounts()", "true"}}},
	{"R3 actors share their idempotency keys",
		detector{"control/fleet", "TestEachActorHasItsOwnIdempotencyKeys", "Not equal"},
		[]replacement{{"control/fleet/requests.go", "result.Actor = change.Actor", ""}}},
	{"E3 terms take the commitment's reserve",
		detector{"control/round", "TestTermsNeverTakeTheReserveBelowTheCommitment", "is not greater than"},
		[]replacement{{"control/escrow/delivery.go", "return l.checkDecrease(decrease)", "return nil"}},
	},
	{"R5 a false anchor blocks renewals",
		detector{"center/controlplane", "FuzzSiteReport", "the renewed anchor"},
		[]replacement{{"control/escrow/ledger.go", "row.Anchor.Sequence = 0", ""}}},
	{"E8 reserve is counted before losses", expectViolation("P2: "), []replacement{
		{"control/fleet/delivery.go", "escrow.NewDelivery(terms.Efficiency,", "escrow.NewDelivery(1,"},
	}},
	{"E8 export limit is ignored",
		detector{"control/round", "TestOnlyDeliverableEnergyIsReserve", "share of site"}, []replacement{
			{"control/fleet/delivery.go", "if terms.Export.IsSet {", "if false {"},
		}},
	{"P2 a share counts beyond its export limit",
		detector{"simulation/dst", "TestCommitmentIsHeldWithinExportLimits", "P2: the sites hold"}, []replacement{
			{"control/fleet/delivery.go", "if terms.Export.IsSet {", "if false {"},
		}},
	{"D4 an outdated admission is valid",
		detector{"control/round", "TestOneOfTwoRacingSchedulesWinsEvenAcrossLeaders", "sold twice"}, []replacement{
			{"control/fleet/schedule_changes.go", " || admission.Revision != t.Schedules.Revision", ""},
		}},
	{"D4 signal never returns to zero",
		detector{"control/fleet", "TestSignalValuesDoNotGrowTheStateOrOvertakeEachOther", "1010=none"}, []replacement{
			{"control/fleet/signals.go", "s.SavedAt.Add(s.Timeout)", "s.SavedAt.Add(time.Hour)"},
		}},
	{"D5 call lowers the commitment too far", expectViolation("E7: the active commitment"), []replacement{
		{"control/escrow/call.go", "l.ActiveCommitment-energy", "l.ActiveCommitment-2*energy"},
	}},
	{"R4 entry with an unknown field is applied", detector{
		"control/fleet", "TestEntryOfANewerVersionIsRefused", "An error is expected",
	}, []replacement{
		{"control/fleet/encoding.go", "decoder.DisallowUnknownFields()", ""},
	}},
	{"R4 snapshot loses a field", expectViolation("P3: node . has digest"), []replacement{
		{"control/fleet/snapshot.go", "state.rebuildIndexes()", "state.rebuildIndexes(); state.Audit.LastSequence = 0"},
	}},
}
