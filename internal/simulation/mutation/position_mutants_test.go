package mutation

// positionMutants break the rules of the position and the allocator.
var positionMutants = []mutant{
	{"D4 other regions spend sold energy on a region's shortfall",
		detector{"control/capability", "TestRegionsShortfallTakesNoSoldEnergyOfAnother", "sold energy"},
		[]replacement{{"control/energyplan/plan.go", "if coversChildren {", "if coversChildren || true {"}}},
	{"D1 a lower rank keeps the energy of a later, higher one",
		detector{"control/energyplan", "TestLowerRankLacksTheEnergyWhateverItsTime", "first rank 2"},
		[]replacement{{"control/energyplan/claim_flow.go", "if claims[0].Rank <= rank {", "if rank = 2; true {"}}},
	{"D1 an order withholds the charge for the shares that a raise displaces",
		detector{"control/round", "TestOrderYieldsToTheChargeThatReplacesTheShareOfARaisedSite", "active base"},
		[]replacement{{"control/capability/floors.go", "if displaced <= 0 {", "if true {"}}},
	{
		"D1 a share keeps the charge that a sale lacks",
		detector{"control/round", "TestSharesMoveAwayFromASaleThatLacksCharge", "sold energy"},
		[]replacement{
			{"control/round/reservation.go", "holding.LacksCharge && canMoveShares", "false && canMoveShares"},
		},
	},
	{"D4 a call spends the energy that a sale needs at another site",
		detector{"control/round", "TestCallLeavesTheEnergyThatASaleNeedsAtASmallSite", "sold energy"},
		[]replacement{
			{"control/round/reservation.go", " && l.sales.reservation.Revision != l.State.Schedules.Revision", ""},
		}},
	{"D1 an order blocks a move of shares",
		detector{"control/round", "TestOpenOrderBlocksNoMoveOfShares", "the move"}, []replacement{
			{"control/allocator/increase.go", "p.replaceUnheldShares(grants)", ""},
		}},
}
