package mutation

// callMutants break the rules of standby calls.
var callMutants = []mutant{
	{"D5 release in flight outlives its setting",
		detector{"control/round", "TestReleaseInASplitNeedsItsSettingAtTheCommit", "Should be false"},
		[]replacement{{"control/fleet/call_energy.go", "round.IsInSplit && !t.Standby.AllowsCallInSplit", "false"}}},
	{
		"D5 trades take an ended call's release",
		detector{"control/round", "TestOrderGetsNothingOfAnOverlappingCallThatEndsEarly", "discharged energy"},
		[]replacement{
			{"control/fleet/call_log.go", "max(released-call.Run.GetEnergy(), 0)", "0 * released"},
			{"control/fleet/call_energy.go", "t.Ledger.ReturnCommitment(unused)", ""},
		},
	},
	{"D5 an ended call's release is not reserved",
		detector{"control/round", "TestEndedCallsReleaseStaysReservedInClusterVersion3", "reserved energy"},
		[]replacement{{"control/fleet/call_log.go", "max(released-call.Run.GetEnergy(), 0)", "0 * released"}}},
	{"P2 an earlier call's release counts as a deficit",
		detector{"control/fleet", "TestSecondCallPermitsNoDeficitOfACommitmentThatIsMet", "lowest permitted reserve"},
		[]replacement{{"control/fleet/call_energy.go", "min(deficit, pending+expired+enforcedDeficit)",
			"max(deficit, pending+expired+enforcedDeficit)"}}},
	{"P6 call replaces the charge for an unapplied floor",
		detector{"control/round", "TestRestLevelOfAnUnappliedFloorIsNoSelfDischarge", "Not equal"},
		[]replacement{{"control/round/call_supply.go", "s.view.State.Version.Before(status.Version)", "false"}}},
	{"D5 call trusts its samples",
		detector{"simulation/dst", "TestCallMakesUpForFrozenControllers", "the estimate is high"},
		[]replacement{{"control/fleet/call_energy.go", "call.Run.WattSeconds += correction.WattSeconds", ""}}},
	{"D5 call releases more than its energy", expectViolation("P6: a standby call"), []replacement{
		{"control/round/call_supply.go", "energy := s.sumBacking()",
			"energy := 2 * s.call.GetEnergy()"},
	}},
	{"D5 long call releases the contingency",
		detector{"control/round", "TestLongCallReleasesOnlyTheCommitment", "released energy"}, []replacement{
			{"control/round/call_supply.go", "s.getDeficit()-s.excess", "s.getDeficit()"},
		}},
	{"D5 call releases its margin beyond the commitment",
		detector{"control/round", "TestCallSpendsWholeCommitmentAndRefills", "released energy"},
		[]replacement{{"control/round/call_supply.go", "min(owed, s.unspent+lost, ", "min(owed, "}}},
	{"E8 call does not replace self-discharge",
		detector{"control/round", "TestCallForWholeCommitmentReplacesSelfDischarge", "exported energy"},
		[]replacement{{"control/round/call_supply.go", "s.computeSelfDischarge(energy)", "s.computeSelfDischarge(0)"}}},
	{"D5 later call moves an overdue refill's deadline",
		detector{"control/round", "TestLaterCallKeepsTheDeadlineOfAnOverdueRefill", "earlier refill"}, []replacement{
			{"control/fleet/call_refill.go", "next.Earlier = append(next.Earlier, part)", ""},
		}},
	{"D5 call in a split ignores the setting", expectViolation("P4: a lowering is saved"), []replacement{
		{"control/round/call.go", "l.State.Standby.AllowsCallInSplit", "true"},
		{"control/fleet/call_energy.go", "t.Standby.AllowsCallInSplit", "true"},
	}},
	{"D5 call spends the shares of silent sites", detector{
		"control/round", "TestCallSpendsNoShareOfASiteThatHasJustFallenSilent", "share of the silent site",
	}, []replacement{
		{"control/round/call.go", "supply.sites[index].releasable, supply.sites[index].chargesForGrant = 0, false", ""},
	}},
	{
		"D5 orders take the called energy",
		detector{"simulation/dst", "TestCallGetsItsEnergyDespiteOrderAndLeaderCrash", "first half"},
		[]replacement{
			{
				"control/round/call.go",
				"!tradable.canServeOrders(",
				"false && supply.canServeOrders(",
			},
		},
	},
	{"D1 a call releases the replacement of a lost share",
		detector{"control/round", "TestExpiryPermitsNoReleaseOfTheReplacementOfALostShare", "releasable energy"},
		[]replacement{{
			"control/fleet/call_energy.go",
			"min(unreleased, ledger.Enforced+ledger.EnforcedCallDeficit-ledger.ActiveCommitment)", "unreleased",
		}}},
	{
		"E3 a share beside a pending base leaves the active commitment",
		detector{"control/escrow", "TestShareBesideAPendingBaseRespectsOnlyTheActiveCommitment", "actual <nil>"},
		[]replacement{
			{"control/escrow/ledger.go", " && l.GetDeliverable()-decrease >= l.GetUncalledCommitment()", ""},
		},
	},
	{"E5 an overdue share is lowered without contact",
		detector{
			"control/allocator",
			"TestOverdueExcessBesideAPendingCommitmentNeedsContactAndKeepsTheActiveOne",
			"Not equal",
		},
		[]replacement{{"control/allocator/lower.go", "excess > 0 && sites[index].State == Active", "excess > 0"}}},
	{"D5 commitment does not return", expectViolation("P2: the commitment stays"), []replacement{
		{"control/fleet/call_refill.go", "t.Ledger.RestoreCommitment()", ""},
	}},
}
