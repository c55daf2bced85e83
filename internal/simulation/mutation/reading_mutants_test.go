package mutation

// readingMutants break the rules by which readings are encoded, confirmed and shown.
var readingMutants = []mutant{
	{"T1 reading is decoded against another base",
		detector{"center/telemetry", "TestSuccessorOfAnotherBaseIsNotSaved", "unmatched submissions"},
		[]replacement{{"center/telemetry/store.go", "base.computeChecksum() == checksum && ", ""}},
	},
	{"T1 skipped reading is confirmed",
		detector{"center/telemetry", "TestLiveReadingsAreExactWhateverHappensToTheirEntries", "readings.*: expected"},
		[]replacement{{"center/telemetry/outbox.go", "submissions[index].isUnmatched = true", ""}},
	},
	{"R4 telemetry is compact before every voter is upgraded",
		detector{"center/telemetry", "TestCompactEntriesWaitUntilEveryVoterAppliesThem", "is compact"},
		[]replacement{{"center/telemetry/outbox.go", "= confirmation.allowsCompact", "= true"}},
	},
	{
		"T2 estimated time bounds a trade",
		detector{"center/telemetry", "TestReadingsWithAnEstimatedTimeBoundNoPeriod", "expected 600 Wh"},
		[]replacement{
			{"center/telemetry/meter_curve.go", "&wire.FlagTimeEstimated != 0", "&wire.FlagTimeEstimated == 1"},
		},
	},
	{"T2 discharge in a gap surely reached the grid",
		detector{"center/telemetry", "TestDischargeInAGapMayBeABlackout", "expected 0 Wh"},
		[]replacement{{"center/telemetry/meter_range.go", "> 0 && b.isGap(index)", "> 0 && false"}},
	},
	{"T4 undated status is shown",
		detector{"center/api", "TestUndatedStatusIsNotShownAsAReading", "Not equal"},
		[]replacement{{"center/presenter/readings.go", " || record.IsUndated", ""}},
	},
}
