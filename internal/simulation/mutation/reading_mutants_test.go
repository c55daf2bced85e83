package mutation

// readingMutants break the rules by which readings are encoded, confirmed and shown.
var readingMutants = []mutant{
	{"T1 reading is decoded against another base",
		detector{"storage/telemetry", "TestSuccessorOfAnotherBaseIsNotSaved", "unmatched submissions"},
		[]replacement{{"storage/telemetry/apply.go", "base.computeChecksum() == checksum && ", ""}},
	},
	{"T1 skipped reading is confirmed",
		detector{"storage/telemetry", "TestLiveReadingsAreExactWhateverHappensToTheirEntries", "readings.*: expected"},
		[]replacement{{"storage/telemetry/outbox.go", "submissions[index].isUnmatched = true", ""}},
	},
	{"R4 telemetry is compact before every voter is upgraded",
		detector{"storage/telemetry", "TestCompactEntriesWaitUntilEveryVoterAppliesThem", "is compact"},
		[]replacement{{"storage/telemetry/outbox.go", "= confirmation.allowsCompact", "= true"}},
	},
	{
		"T2 estimated time bounds a trade",
		detector{"storage/telemetry", "TestReadingsWithAnEstimatedTimeBoundNoPeriod", "expected 600 Wh"},
		[]replacement{
			{"storage/telemetry/meter_curve.go", "&wire.FlagTimeEstimated != 0", "&wire.FlagTimeEstimated == 1"},
		},
	},
	{"T2 discharge in a gap surely reached the grid",
		detector{"storage/telemetry", "TestDischargeInAGapMayBeABlackout", "expected 0 Wh"},
		[]replacement{{"storage/telemetry/meter_range.go", "> 0 && b.isGap(index)", "> 0 && false"}},
	},
	{"T4 undated status is shown",
		detector{"center/api", "TestUndatedStatusIsNotShownAsAReading", "Not equal"},
		[]replacement{{"center/presenter/readings.go", " || record.IsUndated", ""}},
	},
}
