package mutation

// overloadMutants break the rules of a leader that is behind.
var overloadMutants = []mutant{
	{"E5 a slow verdict keeps no margin in its evidence",
		detector{"control/round", "TestSlowVerdictOfAnUnprobedFleetNeedsYoungerEvidence", "on old reports"},
		[]replacement{{"control/round/evidence.go", "view.Now.Add(margin)", "view.Now.Add(0 * margin)"}}},
	{"E5 a verdict outlasts its margin",
		detector{"control/round", "TestSlowVerdictOfAnUnprobedFleetNeedsYoungerEvidence", "unexpectedly slow"},
		[]replacement{{"control/round/reserve_task.go", "age-task.verdictMargin > maxTaskAge", "false"}}},
	{"E5 a check without a probe passes by its age",
		detector{"simulation/dst", "TestUnprobedFleetLowersReservesOnlyOutsideASplit", "the fleet was split"},
		[]replacement{
			{"control/round/evidence.go", "candidates.countPassedLowerings(view, margin)", "len(candidates.lowerings)"},
		}},
	{
		"L1 only the last entry of a hold sends its envelopes",
		detector{"center/controlplane", "TestEntriesShareAHoldUpToADispatchRoundOrAHash", "the envelope of site"},
		[]replacement{
			{"center/controlplane/apply.go", "Version.Index == entries[position].Index", "Version.Index == 0"},
		},
	},
	{"E5 a later delay of the center ends a split",
		detector{"control/round", "TestSplitOutlastsALaterDelayOfTheCenter", "NOT be empty"},
		[]replacement{{"control/contact/lateness.go", "|| precedesDelay", "|| precedesDelay && false"}}},
	{"R3 a deposed leader reports the fleet from its old records",
		detector{"center/node", "TestFleetReadThatOutlastsItsTermIsRefused", "Not equal"},
		[]replacement{{"center/node/backend.go", "view.GetLeaderTerm() == term", "true"}}},
}
