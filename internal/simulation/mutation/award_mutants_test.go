package mutation

// awardMutants break the rules of capacity awards.
var awardMutants = []mutant{
	{
		"C1 sale takes the energy of an award",
		detector{"control/round", "TestSaleLeavesThePowerAndEnergyOfAnAward", "offer beside the award's energy"},
		[]replacement{{"control/capability/award_holds.go", "+= fraction * energy[side]", "+= 0 * energy[side]"}},
	},
	{
		"C1 admission ignores what an award lacks",
		detector{"control/round", "TestAwardIsRefusedWithWhatWouldFit", "cannot hold 300 kW"},
		[]replacement{{"control/capability/award_risks.go", "if len(shortfalls) == 0 {", "if len(shortfalls) >= 0 {"}},
	},
	{
		"C1 order takes the power of an award",
		detector{"control/round", "TestOrderLeavesThePowerOfAnAward", "power of the curtailed order"},
		[]replacement{{
			"control/round/award_power.go", "f.computeExcessPower(active, scope), true",
			"0*f.computeExcessPower(active, scope), true",
		}},
	},
	{
		"C1 order takes the energy of an award",
		detector{"control/round", "TestOrderLeavesTheEnergyOfAnAward", "ordered energy"},
		[]replacement{{"control/round/plan_filter.go", "filter.curtailments = reservation.Curtailments", ""}},
	},
	{
		"C1 sale keeps its power from an award in a shortage",
		detector{"control/round", "TestSaleYieldsToAnAwardDuringACut", "precision"},
		[]replacement{{"control/position/awards.go", "kinds = append(kinds, KindSchedule)", ""}},
	},
	{
		"C1 base restores no energy",
		detector{"control/round", "TestBaseRestoresTheEnergyOfAnAward", "precision"},
		[]replacement{{"control/capability/award_bases.go", "minRestoredFraction = 0.02", "minRestoredFraction = 100"}},
	},
	{
		"C1 base is stated late",
		detector{"control/fleet", "TestStatedBaseNeverChanges", "stated late"},
		[]replacement{{"control/fleet/award_log.go", "award.GetFixedEnd(t.command.Time)", "t.command.Time"}},
	},
	{
		"C1 value beyond an award is accepted",
		detector{"control/round", "TestValueBeyondAnAwardIsRefused", "signals after a value"},
		[]replacement{{"control/fleet/award_changes.go", " || value.Power < -interval.Down", ""}},
	},
	{
		"C1 call endangers an award without a risk",
		detector{"control/round", "TestCallOutranksAnAwardAndNamesIt", "call of the risk"},
		[]replacement{{"control/fleet/award_log.go", "award.Risk = update.Risk", ""}},
	},
	{
		"C1 report counts a stall as observed",
		detector{"control/round", "TestAwardRecordsLeaveOutAStallAndAFailover", "unobserved seconds"},
		[]replacement{
			{"control/round/awards.go", "maxAwardSampleGap = 2 * time.Second", "maxAwardSampleGap = time.Hour"},
		},
	},
	{
		"C1 token sells an award outside its scope",
		detector{"control/fleet", "TestTokenLimitsBoundAwards", "outside the token's scope"},
		[]replacement{
			{"control/fleet/token_limits.go", "return t.describeAwardChange(change)", "return tradeChange{}"},
		},
	},
}
