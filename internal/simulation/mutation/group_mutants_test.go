package mutation

// groupMutants break the rules of groups and of restricted tokens.
var groupMutants = []mutant{
	{
		"G1 silent site changes its group at once",
		detector{"control/fleet", "TestLeasedSiteChangesItsGroupOnlyAtARenewalOrItsExpiry", "before the "},
		[]replacement{
			{
				"control/fleet/groups.go",
				"isRenewed || t.Ledger.Rows[site].State != escrow.Leased",
				"true || isRenewed || escrow.Leased == 0",
			},
		},
	},
	{
		"G1 moved site misses the stop of its new group",
		detector{"control/fleet", "TestStopOfAGroupCoversASiteWithAPendingMoveIntoIt", "the new group's stop"},
		[]replacement{
			{
				"control/fleet/groups.go",
				"t.updateGroupIndex()\n\tt.applyStops(slices.Values(sites))",
				"t.updateGroupIndex()",
			},
		},
	},
	{
		"G1 moved site keeps the stop of its former group",
		detector{"control/fleet", "TestStopOfTheFormerGroupCoversASiteUntilItsMoveEnds", "the former group's stop"},
		[]replacement{{"control/fleet/groups.go", "t.applyStops(slices.Values(moved))", ""}},
	},
	{
		"G1 order of a region excludes the targets of its groups",
		detector{"simulation/dst", "TestGroupOrdersCountTowardTheOrderAroundThem", "tracking: .*region region-0"},
		[]replacement{{
			"control/position/targets.go", "claim.Power -= innerPowers[claim.Scope]",
			"claim.Power -= map[bool]units.Watts{true: innerPowers[claim.Scope]}[claim.Scope == scopetree.Fleet]",
		}},
	},
	{
		"restricted token trades outside its scope",
		detector{"center/api", "TestRestrictedTokenChangesNothingOutsideItsScope", "An error is expected"},
		[]replacement{{
			"control/fleet/token_limits.go", "!scopetree.Contains(permitted, scope)",
			"!scopetree.Overlaps(permitted, scope)",
		}},
	},
	{
		"restricted token exceeds its power with several trades",
		detector{"center/api", "TestRestrictedTokenBoundsTheSumOfItsTrades", "An error is expected"},
		[]replacement{
			{"control/fleet/token_limits.go", "return actor == token.Name", "return false"},
		},
	},
	{
		"restricted token's order offsets a trade beyond its power",
		detector{"control/fleet", "TestRestrictedOrderCountsTheInnerTradesThatItOffsets", "would offset"},
		[]replacement{{"control/fleet/token_limits.go", "slices.Min(powers)-inner.Max", "slices.Min(powers)"}},
	},
}
