package mutation

var expectTrackingViolation = detector{"simulation/dst", "TestTrackingThroughLongCuts", "tracking: "}

// trackingMutants show that the excuses for silent sites cover no error that a center or a site could avoid.
var trackingMutants = []mutant{
	{"D3 leader counts a silent site at zero", expectTrackingViolation, []replacement{
		{"control/contact/statement.go", "	expected := first\n", "	expected := units.Watts(0)\n"},
	}},
	{"D3 a statement outlasts the lease", expectTrackingViolation, []replacement{
		{"site/controller/statement.go", "min(c.grantedEnd, c.reportedEnd)", "now.Add(time.Hour)"},
	}},
	{"D2 a lost connection ends the setpoint", expectTrackingViolation, []replacement{{
		"site/controller/session.go",
		"	s.session.connection.Abort(reason)\n",
		"	s.session.connection.Abort(reason)\n	s.controller.timetable = timetableFollower{}\n",
	}}},
	{
		"D3 later contact answers an envelope that the site lacks",
		detector{
			"control/contact",
			"TestLaterContactWithoutTheEnvelopeMakesASiteUnresponsive",
			"Messages:.*responsive",
		},
		[]replacement{{"control/contact/outbox.go", "			deadline = e.oldest.sentAt\n", ""}},
	},
	{
		"D4 a move beyond a firm target takes several slices",
		detector{"control/dispatch", "TestMoveBeyondAFirmTargetTakesOneSlice", "with Optional 0"},
		[]replacement{{"control/dispatch/slices.go", "allowsSingleStep && isFirm &&", "false && isFirm &&"}},
	},
	{
		"D4 dispatch does not predict the end of a recharge",
		detector{"simulation/dst", "TestSaleIsExactWhenTheReleaseOfARaiseEndsARecharge", "Max difference"},
		[]replacement{
			{
				"control/round/site_inputs.go",
				"restLevel < status.RestLevel && status.Charge >= restLevel",
				"restLevel < 0",
			},
		},
	},
	{"D2 an order behind a correction compares with outdated setpoints",
		detector{"control/round", "TestOrderOvertakesACorrection", "Not equal"},
		[]replacement{{"control/round/timetable_changes.go", "state.correction.sites.contains(index)", "false"}}},
	{"D3 an order behind a correction finds a corrected site silent",
		detector{"control/round", "TestCorrectedSiteIsNotDescribedBeforeItsCorrectionIsApplied", "Should be true"},
		[]replacement{{"control/round/overtaking.go", "changed[position] &^= taken[position]", ""}}},
}
