package mutation

// These mutants remove the rules that keep a faulty meter, node or request from harming the fleet.
func init() {
	const path = "site/controller/load.go"
	mutants = append(mutants, []mutant{
		{"a meter's lag feeds back",
			detector{"site/controller", "TestMeterLoopIsStableForEveryDelayAndInterval", "power.* is"},
			[]replacement{{path, "now.Sub(o.time) < maxAge", "o.time == now"}},
		},
		{"a stuck meter is trusted",
			detector{"site/controller", "TestStuckMeterIsLostUntilItsReadingChanges", "stuck meter is"},
			[]replacement{{path, "return e.repetition.isStuck || ", "return "}},
		},
		{"one reading starts the battery",
			detector{"site/controller", "TestImplausibleReadingStartsNoPower", "power is"},
			[]replacement{{path, "now.Sub(e.step.time) < requiredDuration", "requiredDuration < 0"}},
		},
		{"a reversed meter is trusted again",
			detector{"site/controller", "TestVaryingMeterThatDoesNotFollowTheBatteryIsLost", "power is"},
			[]replacement{{"site/controller/meter_checks.go", "= 24 * time.Hour", "= 5 * time.Minute"}},
		},
		{"R5 a stall of planning goes unnoticed",
			detector{"center/node", "TestWatchdogReportsStalledPlanningUntilItResumes", "not stalled after"},
			[]replacement{{"center/node/watchdog.go", "planning || applying", "applying"}},
		},
		{"R5 a stalled node stays ready",
			detector{"center/node", "TestStalledLeaderIsNotReadyAndResigns", "expected: 503"},
			[]replacement{{"center/node/backend.go", "b.watchdog.isStalled.Load()", "false"}},
		},
		{"R5 a gateway moves the term",
			detector{"replication/consensus", "TestVoterWithoutQuorumFollowsAnUnknownVoterAndNoGateway", "Not equal"},
			[]replacement{{"replication/consensus/group.go", "if g.isGateway(from) {", "if false {"}},
		},
		{"E3 terms take the commitment's reserve",
			detector{"control/round", "TestTermsNeverTakeTheReserveBelowTheCommitment", "is not greater than"},
			[]replacement{{"control/escrow/delivery.go", "return l.checkDecrease(decrease)", "return nil"}},
		},
	}...)
}
