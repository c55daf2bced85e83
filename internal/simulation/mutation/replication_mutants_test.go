package mutation

// replicationMutants break the rules of replication.
var replicationMutants = []mutant{
	{"R5 a gateway moves the term",
		detector{"replication/consensus", "TestVoterWithoutQuorumFollowsAnUnknownVoterAndNoGateway", "Not equal"},
		[]replacement{{"replication/consensus/group.go", "if g.isGateway(from) {", "if false {"}},
	},
	{"R5 a node from before a recovery is accepted",
		detector{"identity/enrollment", "TestRecoveryFromAnOutdatedDirectoryRefusesTheEarlierKeyOfAReusedID", "Error"},
		[]replacement{{"identity/auth/epoch.go", "parseEpoch(certificate) >= expected", "true"}}},
	{"R5 a recovery admits a site key that a log shows as revoked",
		detector{"identity/enrollment", "TestRestoreRefusesASiteKeyThatWasRevokedLater", "Error"},
		[]replacement{{"center/backup/restore.go", "state.RevokeSiteKeys(restored.ChangedSites)", ""}}},
	{
		"R5 a recovery ignores the earlier voters in its directory",
		detector{"identity/enrollment", "TestRestoreRefusesASiteKeyThatWasRevokedThroughTheAPI", "Revoked by a log"},
		[]replacement{
			{"center/backup/earlier_voters.go", "isRetired || key != earlierKey", "isRetired && key != earlierKey"},
		},
	},
	{"R5 a node that is no member moves the term",
		detector{"replication/replica", "TestMessagesOfNonMemberChangeNothing", "Not equal"},
		[]replacement{{"replication/replica/replica.go", "!r.AcceptsSender(message.From)", "false"}}},
	{
		"R2 voter trusts its disk",
		expectViolation("P3: |R2: |panic: tocommit"),
		[]replacement{
			{
				"replication/replica/recovery.go",
				"r.startRecoveryRound(KindTermRequest)",
				"r.recovery.isFenced, r.recovery.isComplete = true, true",
			},
			{"replication/replica/replica.go", "r.provesLostEntries(message)", "false"},
		},
	},
	{"R2 voter skips its recovery",
		detector{"replication/replica", "TestOldDiskDoesNotElectLaggingVoter", "applied index .* with digest"},
		[]replacement{{"replication/replica/recovery.go", "r.startRecoveryRound(KindTermRequest)",
			"r.recovery.isFenced, r.recovery.isComplete = true, true"}}},
	{"R2 witness matches any disk",
		detector{"replication/replica", "TestOldDiskDoesNotElectLaggingVoter", "applied index .* with digest"},
		[]replacement{
			{"replication/replica/witness.go", "(state == w.Saved || state == w.Writing)", "state.Last.Index > 0"},
		}},
	{
		"R2 recovering voter leaves a witness",
		detector{"replication/replica", "TestRestartDuringRecoveryDoesNotTrustOldDisk", "applied index .* with digest"},
		[]replacement{
			{"replication/replica/witness.go", "if !r.recovery.isComplete && !r.recovery.hasWitness {", "if false {"},
		},
	},
	{"R2 witness omits the fence term",
		detector{"replication/replica", "TestWitnessKeepsFenceTerm", "Should be false"},
		[]replacement{{"replication/replica/witness.go", "fenceTerm: state.fenceTerm, ", ""}}},
	{
		"R2 witness needs no confirmation",
		detector{"replication/replica", "TestWitnessOfMovedVoterIsRejected", "applied index .* with digest"},
		[]replacement{
			{"replication/replica/witness.go", " && r.fences.getFenceTerm(r.config.ID) <= state.fenceTerm", ""},
		},
	},
	{"R2 recovering peer counts",
		detector{"replication/replica", "TestTwoOldDisksWaitForLastCopy", "applied index .* with digest"},
		[]replacement{{"replication/replica/recovery.go", "return !response.IsRecovering }", "return true }"}}},
	{"R2 statement covers an empty disk",
		detector{"replication/replica", "TestStatementCoversNoEmptyDisk", "applied index .* with digest"},
		[]replacement{{"replication/replica/disk_statement.go", "last.Index > 0 && ", ""}}},
	{
		"R2 statement covers a disk that was being refilled",
		detector{
			"replication/replica",
			"TestStatementCoversNoDiskThatWasBeingRefilled",
			"applied index .* with digest",
		},
		[]replacement{{"replication/replica/log.go", "pending.VoteFloor = r.recovery.getUnreachedFloor()", ""}},
	},
	{
		"R5 a statement is checked against one voter's tokens",
		detector{
			"identity/enrollment",
			"TestTrustDisksRefusesATokenThatARunningVoterShowsAsRevoked",
			"An error is expected",
		},
		[]replacement{{"center/api/trust_disks.go", "voter.ID == s.node.ID ||", "true ||"}},
	},
	{"R2 witness omits an unsaved term",
		detector{"replication/replica", "TestWitnessKeepsTermThatWasWonButNotSaved", "term after the restart"},
		[]replacement{{"replication/replica/witness.go", "r.raiseTerm(witness.Term)", ""}}},
	{
		"R1 voter acknowledges an unsaved entry",
		detector{
			"replication/replica",
			"TestEntryIsNotAppliedBeforeMajorityHasSavedIt",
			"time until the entry is applied",
		},
		[]replacement{{"replication/replica/log.go", "== raftpb.MsgStorageAppendResp", "!= raftpb.MsgVoteResp"}},
	},
	{
		"R2 voter elects a log behind its vote floor",
		detector{"replication/replica", "TestOldDiskDoesNotElectLaggingVoter", "applied index .* with digest"},
		[]replacement{
			{
				"replication/replica/recovery.go",
				" && (s.isComplete || !candidate.isBehind(s.voteFloor))",
				" && !candidate.isBehind(Position{})",
			},
		},
	},
	{
		"R2 voter votes in its fence term",
		detector{"replication/replica", "TestRestartedVoterVotesOnlyAboveFenceTerm", "Should be false"},
		[]replacement{
			{"replication/replica/recovery.go", " && message.GetTerm() > s.fenceTerm", ""},
		},
	},
	{
		"R2 response to an earlier process counts",
		detector{"replication/replica", "TestResponsesToEarlierProcessAreIgnored", "Should be false"},
		[]replacement{
			{"replication/replica/recovery.go", " && message.Nonce == state.nonce", ""},
		},
	},
}
