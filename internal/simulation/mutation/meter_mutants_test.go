package mutation

// These mutants remove the rules that keep a faulty building meter from driving the battery.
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
	}...)
}
