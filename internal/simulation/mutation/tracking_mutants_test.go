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
}
