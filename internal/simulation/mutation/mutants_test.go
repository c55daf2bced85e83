package mutation

// mutants use the simulation as their detector, unless another safeguard hides the defect from it or few seeds reach it.
var mutants = []mutant{
	{
		"L1 site applies an older version",
		expectViolation("P3: .* applies version"),
		[]replacement{
			{
				"site/controller/controller.go",
				"!c.envelope.Version.Before(envelope.Version)",
				"c.envelope.Version == envelope.Version",
			},
		},
	},
	{
		"L1 version order ignores the epoch",
		detector{"site/controller", "TestInadmissibleEnvelopeIsAnsweredButNotApplied", "Version is 0.1000"},
		[]replacement{
			{"protocol/lease/envelope.go", "v.Epoch != other.Epoch", "false"},
		},
	},
	{
		"L1 leader applies a round before its commit",
		expectViolation("P3: node"),
		[]replacement{
			{
				"control/round/leader.go",
				"plan.Commands = append(plan.Commands, command)",
				"plan.Commands = append(plan.Commands, command); if command.Kind == fleet.KindLease { l.State.Apply(l.State.Version.Index, l.term, command) }",
			},
		},
	},
	{"L1 gateway applies a change after a gap", expectViolation("L1: "), []replacement{
		{"center/feed/subscriber.go", "received.sequence == s.updateCount+1", "true"},
	}},
	{"L1 feed omits changed floors", expectViolation("L1: "), []replacement{
		{"center/feed/changes.go", "next.Floors != previous.Floors", "false"},
	}},
	{"P3 gateway follows a voter that is behind it", expectViolation("P3: gateway"), []replacement{
		{"center/feed/subscriber.go", "received.header.Version.Before(s.view.Version)", "false"},
	}},
	{"R3 gateway serves without a voter",
		detector{"center/feed", "TestGatewayFollowsNoVoterThatHasNotCaughtUp", "status without a quorum"},
		[]replacement{{"center/feed/subscriber.go", "now.Sub(s.updatedAt) > replica.QuorumTimeout", "false"}},
	},
	{"D2 gateway keeps a retired site", expectViolation("convergence: .* which is retired"), []replacement{
		{"center/feed/sites.go", " || next.IsRetired", ""},
	}},
	{"D2 feed omits revocations", detector{"center/feed", "TestRevocationReachesSessionsAndSpares", "revoked sites"},
		[]replacement{{"center/feed/publisher.go", "p.watches.markChanged(effect.Revoked)", ""}},
	},
	{"D2 gateway admits from an ended subscription",
		detector{"center/feed", "TestLaggingVoterCannotReadmitRevokedKey", "lookup at a lagging voter"},
		[]replacement{{"center/feed/sites.go", "site.lookup = LookupPending", "_ = site"}},
	},
	{
		"D2 feed outlasts a snapshot",
		detector{"center/feed", "TestSnapshotOnTheVoterLeavesNoGap", "revoked sites"},
		[]replacement{
			{"center/feed/publisher.go", "p.listStreams() {\n\t\tp.closeStream(s)", "p.listStreams() {\n\t\t_ = s"},
		},
	},
	{"one voter declares a node lost",
		detector{"center/placement", "TestNodeIsLostOnlyIfAMajorityOfVotersMissesIt", "Not equal"},
		[]replacement{{"center/placement/directory.go", "len(d.voters)/2+1", "1"}},
	},
	{"removed voter takes part in the placement",
		detector{"center/placement", "TestRemovedVoterIsNoDestinationAndReceivesNoTicketKey", "should not contain"},
		[]replacement{{"center/placement/balancer.go", " && !slices.Contains(b.directory.removedVoters, from)", ""}},
	},
	{"TLS records may be replayed",
		detector{"identity/tlsstream", "TestInvalidRecordsDeliverNoData", "An error is expected"},
		[]replacement{{"identity/tlsstream/cipher.go", "nonceSize-8:], c.sequence)", "nonceSize-8:], 0)"}},
	},
	{"forged ticket replaces a watch",
		detector{"center/placement", "TestOnlyAnIssuedTicketOfALostNodeIsReturned", "Not equal"},
		[]replacement{{"center/placement/watch.go", " && hmac.Equal(ticket, createTicket(&nodes[index], site))", ""}},
	},
	{"acknowledged alarm hides a new failure",
		detector{"center/api", "TestAcknowledgementSurvivesFlappingAndHidesNoNewFailure", "2 device_fault"},
		[]replacement{{"control/fleet/alarms.go", " || !open.PresentScope.Contains(condition.Scope)", ""}},
	},
	{"client token reads the fleet's earnings",
		detector{"center/api", "TestClientTokenShowsNoOtherSiteOnAnyRoute", "GET /v1/earnings"},
		[]replacement{{"center/api/earnings.go", "(input.SiteID, permittedSites)", "(input.SiteID, nil)"}},
	},
	{
		"L2 lease starts at receipt",
		expectViolation("S2: .* discharges until|P4: .* after its lease deadline"),
		[]replacement{
			{
				"site/controller/controller.go",
				"lease.ComputeEnd(c.reports[index].sentAt,",
				"lease.ComputeEnd(now.Instant,",
			},
		},
	},
	{"L2 lease has no margin for drift", expectViolation("S2: .* discharges until"), []replacement{
		{"protocol/lease/timing.go", "duration - duration/driftDivisor - ReportInterval", "duration"},
	}},
	{
		"L2 site applies an expired envelope",
		detector{"site/controller", "TestInadmissibleEnvelopeIsAnsweredButNotApplied", "Version is 1.2"},
		[]replacement{
			{"site/controller/controller.go", "if now.Instant >= leaseEnd {", "if false {"},
		},
	},
	{
		"R6 one clock moves calendar time",
		detector{"control/contact", "TestOneWrongClockDoesNotMoveCalendarTime", "Max difference"},
		[]replacement{
			{"control/contact/calendar.go", "lowerBounds[(len(e.voters)-1)/2]", "lowerBounds[len(e.voters)-1]"},
		},
	},
	{
		"R6 a step back repeats a schedule",
		detector{"control/round", "TestScheduleDeliversNoTimeTwiceAfterAStepBack", "expected 0 W"},
		[]replacement{
			{"control/fleet/calendar.go", "t.Schedules.markDelivered(steppedAt)", ""},
		},
	},
	{"L3 expiry after 25 s", expectViolation("L3: "), []replacement{
		{"protocol/lease/timing.go", "Duration + Duration/driftDivisor + expiryGuard", "Duration - expiryGuard"},
	}},
	{
		"L3 only the leader notes anchors",
		expectViolation("L3: "),
		[]replacement{
			{
				"control/round/engine.go",
				"r.anchorAppliedAt[site] = now",
				"if r.leader != nil { r.anchorAppliedAt[site] = now }",
			},
		},
	},
	{
		"L3 failover restarts the wait",
		detector{"simulation/dst", "TestLeaderChangesDoNotPostponeExpiry", "lease state 45 s after the cut"},
		[]replacement{
			{
				"control/round/engine.go",
				"r.leader = newLeader(r, term, random, now)",
				"r.Restore(r.State, now); r.leader = newLeader(r, term, random, now)",
			},
		},
	},
	{
		"L3 snapshot skips the wait",
		detector{"control/round", "TestRestoredReplicaWaitsAFullLease", "lease state before the full wait"},
		[]replacement{
			{
				"control/round/engine.go",
				"r.anchorAppliedAt = append(r.anchorAppliedAt, now)",
				"r.anchorAppliedAt = append(r.anchorAppliedAt, 0)",
			},
		},
	},
	{
		"L4 expiry ignores its anchor",
		detector{
			"control/round",
			"TestRenewalSurvivesExpiryAndReassignmentInEveryOrder",
			"the site holds a live lease",
		},
		[]replacement{
			{"control/escrow/ledger.go", " && row.Anchor == anchor", ""},
		},
	},
	{
		"L5 fallback drops the share",
		expectViolation("P1: |E1: "),
		[]replacement{
			{
				"site/controller/controller.go",
				"c.mode = wire.ModeFallback",
				"c.mode, c.envelope.Floors.Share = wire.ModeFallback, 0",
			},
		},
	},
	{"L5 fallback keeps the setpoint", expectViolation("S2: .* isLeased=false"), []replacement{
		{"site/controller/regulator.go", "if now >= target.leaseEnd {", "if !target.hasFloor {"},
	}},
	{"E1 raise counts when granted", expectViolation("E1: "), []replacement{
		{"control/escrow/ledger.go", "= share, min(row.Confirmed, share)", "= share, share"},
	}},
	{
		"E1 acknowledgement of superseded floors counts",
		detector{
			"control/escrow",
			"TestLoweringCountsAtOnceAndVoidsOlderAcknowledgements",
			"expected 400, 400 Wh, actual 600",
		},
		[]replacement{
			{"control/escrow/row.go", " || ack.Version.Before(r.FloorsVersion)", ""},
		},
	},
	{"E1 client energy counts as share", expectViolation("E1: "), []replacement{
		{"control/escrow/row.go", "held-accounting.GetShareOffset(r.ActiveBase)", "held"},
	}},
	{
		"E1 held energy includes outstanding discharge",
		detector{"site/controller", "TestRefusedCommandCountsTheOutstandingDischarge", "charge above Held"},
		[]replacement{
			{"site/controller/regulator.go", "-r.computeOutstanding(command)", ""},
		},
	},
	{"E2 lowering counts when acknowledged", expectViolation("E1: "), []replacement{
		{"control/escrow/ledger.go", "= share, min(row.Confirmed, share)", "= share, row.Confirmed"},
	}},
	{
		"E2 reported loss is ignored",
		expectViolation("E1: "),
		[]replacement{
			{
				"control/escrow/row.go",
				"heldShare := r.computeHeldShare(ack.Held, accounting)",
				"heldShare := max(r.Confirmed, r.computeHeldShare(ack.Held, accounting))",
			},
		},
	},
	{
		"E3 retirement ignores the commitment",
		detector{"control/escrow", "TestLoweringStopsAtCommitment", "below the commitment, actual <nil>"},
		[]replacement{
			{"control/escrow/ledger.go", "row.Confirmed > 0 {", "false {"},
		},
	},
	{"E3 removal ignores an unconfirmed share",
		detector{"control/escrow", "TestUnconfirmedShareIsNotRemovedInADeficit", "below the commitment, actual <nil>"},
		[]replacement{{"control/escrow/ledger.go", "l.GetDeficit() == 0", "true"}}},
	{"D5 release in flight outlives its setting",
		detector{"control/round", "TestReleaseInASplitNeedsItsSettingAtTheCommit", "Should be false"},
		[]replacement{{"control/fleet/call_energy.go", "round.IsInSplit && !t.Standby.AllowsCallInSplit", "false"}}},
	{
		"E3 ledger ignores the contingency",
		detector{"control/escrow", "TestLoweringKeepsContingencyThatWasMet", "expected a contingency that is met"},
		[]replacement{
			{"control/escrow/ledger.go", "actual >= required && actual-decrease < required", "decrease < 0"},
		},
	},
	{
		"E3 ledger trusts an allocator that releases too much",
		expectViolation("P2: "),
		[]replacement{
			{
				"control/escrow/ledger.go",
				"isRaise := share > row.Granted",
				"isRaise := share > row.Granted; l.updateRow(site, func(r *Row) { r.Confirmed = min(r.Confirmed, share) })",
			},
			{"control/allocator/lower.go", "l.grants[index] = b.share", "l.grants[index] = b.share / 2"},
		},
	},
	{"E4 expiry removes the share", expectViolation("E4: "), []replacement{
		{"control/escrow/ledger.go", "= Expired, false, version", "= Expired, false, version; row.Granted = 0"},
	}},
	{
		"E4 silent site is replaced before its expiry",
		detector{"control/round", "TestSharesMoveOnlyAfterSureExpiryDespiteElections", "before sure expiry"},
		[]replacement{
			{"control/round/shares.go", "if !row.Counted {", "if !row.Counted || !record.IsReachable(v.Now) {"},
		},
	},
	{
		"E5 contact before the request counts",
		expectViolation("E5: .* without contact"),
		[]replacement{
			{
				"control/round/evidence.go",
				"check.firstToken <= record.Status.ProbeToken && record.Status.ProbeToken <= c.token",
				"true",
			},
		},
	},
	{"E5 a report that echoes an earlier message counts", detector{
		"control/round", "TestReportIsEvidenceOnlyIfItEchoesRecentMessageAfterRequest", "Should be false",
	}, []replacement{
		{"control/round/evidence.go", "record.ContactAt > check.startedAt", "record.ReceivedAt > check.startedAt"},
	}},
	{"E5 lowering is saved in a split", expectViolation("P4: a lowering is saved"), []replacement{
		{"control/fleet/requests.go", `if evidence.Split != "" {`, "if false {"},
	}},
	{"E5 split ignores the silent share", expectViolation("P4: a lowering is saved"), []replacement{
		{"control/round/split.go", "shares.exceeds(v.State.Split.FleetPercent)", "false"},
	}},
	{"E3 a dead site leaves service before it is replaced",
		detector{"control/round", "TestDeadSitesStayInTheEnforcedReserveUntilTheyAreReplaced", "reserve deficit"},
		[]replacement{
			{"control/escrow/service.go", " || row.Confirmed > 0 && l.checkCommitment(row, 0) != nil", ""},
		}},
	{"E5 a raise ends in a split",
		detector{"control/round", "TestRaiseEndsOnlyWithContactAndNoSplit", "client reserve of site"}, []replacement{
			{"control/round/raises.go", ` && l.checks.findSplit(state.check, view) == ""`, ""},
		}},
	{
		"E5 evidence of an earlier term counts",
		detector{"control/round", "TestEvidenceOfAnotherTermIsVoid", "row: expected"},
		[]replacement{
			{"control/fleet/requests.go", " || request.Evidence.Term != t.term", ""},
		},
	},
	{
		"E5 allocator needs no evidence",
		detector{"control/round", "TestEvidenceOfAnotherTermIsVoid", "row: expected"},
		[]replacement{
			{"control/fleet/apply.go", "command.EvidenceTerm != t.term || ", ""},
		},
	},
	{"E5 terms need no evidence",
		detector{"control/round", "TestTermsThatReduceTheCountedReserveAreRefusedInASplit", "expected code"},
		[]replacement{{"control/fleet/terms_lowering.go", "if !s.HasVersion3() {", "if true {"}}},
	{"E5 shares are recounted in a split",
		detector{"control/round", "TestPendingRecountWaitsForEvidence", "recounted in a split"},
		[]replacement{{"control/fleet/recount.go", "!t.HasVersion3()", "true"}}},
	{"R3 actors share their idempotency keys",
		detector{"control/fleet", "TestEachActorHasItsOwnIdempotencyKeys", "Not equal"},
		[]replacement{{"control/fleet/requests.go", "result.Actor = change.Actor", ""}}},
	{"a meter's lag feeds back",
		detector{"site/controller", "TestMeterLoopIsStableForEveryDelayAndInterval", "power.* is"},
		[]replacement{{"site/controller/load.go", "now.Sub(o.time) < maxAge", "o.time == now"}},
	},
	{"a stuck meter is trusted",
		detector{"site/controller", "TestStuckMeterIsLostUntilItsReadingChanges", "stuck meter is"},
		[]replacement{{"site/controller/load.go", "return e.repetition.isStuck || ", "return "}},
	},
	{"one reading starts the battery",
		detector{"site/controller", "TestImplausibleReadingStartsNoPower", "power is"},
		[]replacement{{"site/controller/load.go", "now.Sub(e.step.time) < requiredDuration", "requiredDuration < 0"}},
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
	{"R5 a false sequence hides later statuses",
		detector{"center/controlplane", "FuzzSiteReport", "the share of a failed battery"},
		[]replacement{{"control/contact/table.go", "r.Status.Sequence < stored.Status.Sequence", "false"}}},
	{"R5 a false anchor blocks renewals",
		detector{"center/controlplane", "FuzzSiteReport", "the renewed anchor"},
		[]replacement{{"control/escrow/ledger.go", "row.Anchor.Sequence = 0", ""}}},
	{"R5 a node that is no member moves the term",
		detector{"replication/replica", "TestMessagesOfNonMemberChangeNothing", "Not equal"},
		[]replacement{{"replication/replica/replica.go", "!r.AcceptsSender(message.From)", "false"}}},
	{"E8 reserve is counted before losses", expectViolation("P2: "), []replacement{
		{"control/fleet/delivery.go", "escrow.NewDelivery(terms.Efficiency,", "escrow.NewDelivery(1,"},
	}},
	{"E8 export limit is ignored",
		detector{"control/round", "TestOnlyDeliverableEnergyIsReserve", "share of site"}, []replacement{
			{"control/fleet/delivery.go", "if terms.Export.IsSet {", "if false {"},
		}},
	{"P2 a share counts beyond its export limit",
		detector{"simulation/dst", "TestCommitmentIsHeldWithinExportLimits", "P2: the sites hold"}, []replacement{
			{"control/fleet/delivery.go", "if terms.Export.IsSet {", "if false {"},
		}},
	{"D1 first sites back replace the others",
		detector{"control/round", "TestFirstSitesBackKeepTheirFreeCharge", "share changes"}, []replacement{
			{"control/round/shares.go", " || now.Sub(c.endedAt) < lease.Duration", ""},
		}},
	{"D1 contingency takes an order's charge",
		detector{"control/round", "TestHeldOrderOutranksRestoringTheContingency", "power after"}, []replacement{
			{"control/round/shares.go", "l.addClaims(view, sites, isSplit)", ""},
		}},
	{"D3 a silent site's lease end is answered late",
		detector{"control/round", "TestLeaseEndsOfSilentSitesAreInOtherTimetablesAheadOfTime", "power at"},
		[]replacement{{"control/round/corrections.go", "getNow() + anticipationHorizon", "getNow()"}}},
	{"D3 an isolated node extends a lease", detector{"simulation/dst", "TestIsolatedNodeExtendsNoLease", "outlasts"},
		[]replacement{{"site/controller/session.go", "!message.IsIsolated && ", ""}}},
	{"D4 an outdated admission is valid",
		detector{"control/round", "TestOneOfTwoRacingSchedulesWinsEvenAcrossLeaders", "sold twice"}, []replacement{
			{"control/fleet/schedule_changes.go", " || request.Admission.Revision != t.Schedules.Revision", ""},
		}},
	{"D1 an order keeps a sale from recharging",
		detector{"control/round", "TestOrdersAndSignalsYieldToTheRechargeOfASale", "sold energy"}, []replacement{
			{"control/round/escrow.go", "ListRecharges(interval.Start)", "ListRecharges(interval.Start)[:0]"},
		}},
	{"D4 plans spend sold energy",
		detector{"control/round", "TestPlansAndContingencyYieldToSoldEnergy", "sold power"}, []replacement{
			{"control/round/escrow.go", "site.Preferred = power.Clamp(site.Preferred)", ""},
		}},
	{"D4 contingency takes sold energy",
		detector{"control/round", "TestPlansAndContingencyYieldToSoldEnergy", "sold power"}, []replacement{
			{"control/round/shares.go", "l.addClaims(view, sites, isSplit)", ""},
		}},
	{"D5 trades take an ended call's release",
		detector{"control/round", "TestOrderGetsNothingOfAnOverlappingCallThatEndsEarly", "discharged energy"},
		[]replacement{{"control/round/call_supply.go", " + s.view.State.Calls.GetUnusedRelease()", ""}}},
	{"D4 an order takes sold energy",
		detector{"control/round", "TestOrdersAndSignalsTakeSoldEnergyOnlyByOption", "sold energy"}, []replacement{
			{"control/round/selection.go", "l.withholdSoldEnergy(view, intervals[position])", ""},
		}},
	{"D4 other regions spend sold energy on a region's shortfall",
		detector{"control/capability", "TestRegionsShortfallTakesNoSoldEnergyOfAnother", "sold energy"},
		[]replacement{{"control/capability/solve.go", "power -= regionalMissing", ""}}},
	{"E5 a late task lowers shares on old evidence",
		detector{"control/round", "TestLateTaskLowersNothingOnOldEvidence", "shares were lowered"},
		[]replacement{{"control/round/reserve_task.go", "age > maxTaskAge", "false"}}},
	{"E5 a verdict decides a later lowering",
		detector{"control/round", "TestVerdictDecidesNoLoweringThatArrivedDuringItsTask", "should have 1 item"},
		[]replacement{{"control/round/evidence.go", "checks.lowerings[:verdict.count] {", "checks.lowerings {"}}},
	{"R3 a read of the fleet gets an earlier view",
		detector{"center/readreplica", "TestReadIncludesEveryEarlierEntryAndStatus", "Not equal"},
		[]replacement{{"center/readreplica/replica.go", " || !r.viewStartedAt.After(requestedAt)", ""}}},
	{"D1 an order blocks a move of shares",
		detector{"control/round", "TestOpenOrderBlocksNoMoveOfShares", "the move"}, []replacement{
			{"control/allocator/raise.go", "p.replaceUnheldShares(grants)", ""},
		}},
	{
		"D2 any confirmation cancels a lapse",
		detector{
			"site/controller",
			"TestUnconfirmedStepLapsesToThePowerThatItsEnvelopeNames",
			"power after the lapse is",
		},
		[]replacement{{"site/controller/timetable.go", "!f.confirmed.Before(f.lapse.Step)", "f.confirmed.Index != 0"}},
	},
	{"D3 a renewal waits although the lease does not cover the next report",
		detector{"center/gateway", "TestRenewalWaitsForAReceiptOnlyWhileTheLeaseCoversTheNextReport", "wire.Probe"},
		[]replacement{{"center/session/outbox.go", "Sequence+lease.MaxAnchorLag", "Sequence+9"}}},
	{
		"D3 a renewal that changes the statement gets no status",
		detector{
			"site/controller",
			"TestRenewalWithAReceiptIsAnsweredOnlyIfItChangesTheStatement",
			"answers to a late",
		},
		[]replacement{{"site/controller/statement.go", "c.reportedEnd <= c.grantedEnd+tickTolerance", "true"}},
	},
	{"D2 node confirms no step",
		detector{"simulation/dst", "TestStallSoonAfterAnOrderKeepsIt", "is not less than"},
		[]replacement{{"center/session/ingest.go", "if status.AwaitsConfirmation {", "if false {"}}},
	{
		"D2 frequent steps become final",
		detector{"simulation/dst", "TestCutUnderFrequentOrdersCausesNoLastingError", "is not less than"},
		[]replacement{
			{
				"control/round/lapses.go",
				"if !startsBurst && !continuesBurst {",
				"if true || startsBurst || continuesBurst {",
			},
		},
	},
	{"D4 signal never returns to zero",
		detector{"control/fleet", "TestSignalValuesDoNotGrowTheStateOrOvertakeEachOther", "1010=none"}, []replacement{
			{"control/fleet/signals.go", "s.SavedAt.Add(s.Timeout)", "s.SavedAt.Add(time.Hour)"},
		}},
	{"D3 node times out no envelope",
		detector{"control/contact", "TestNodeTimesOutAMissingAcknowledgement", "responsive"},
		[]replacement{{"control/contact/outbox.go", "deadline = min(deadline, e.oldest.sentAt.Add(timeout))", ""}}},
	{"D3 leader ignores a node's lag",
		detector{"control/contact", "TestSitesOfASilentOrLaggingNodeAreUnresponsive", "responsive"},
		[]replacement{{"control/contact/responsiveness.go", "batch.AppliedIndex >= link.awaitedIndex", "true"}}},
	{"D3 leader takes its own backlog for silence",
		detector{"control/contact", "TestSlowLeaderFindsNoSilentSite", "changed sites"},
		[]replacement{{"control/contact/responsiveness.go", "max(e.publishedAt, arrivedAt)", "arrivedAt"}}},
	{"E5 new leader waits for no statuses",
		detector{"control/contact", "TestNewLeaderWaitsOnlyForRunningNodes", "Should be true"},
		[]replacement{{"control/contact/responsiveness.go", "now.Add(maxRecordWait)", "now"}}},
	{"E5 a task's verdict outlasts a loss of shares",
		detector{"control/round", "TestLossOfSharesDuringATaskRevealsASplit", "refusal"},
		[]replacement{{"control/round/evidence.go", "max(c.minConfirmed, minConfirmed)", "min(0, minConfirmed)"}}},
	{"E5 a task's verdict outlasts a first lease",
		detector{"control/round", "TestEntryDuringATaskRevealsASplit", "refusal"},
		[]replacement{{"control/round/split_inputs.go", "row.State != escrow.Leased", "row.State == escrow.Retired"}}},
	{"T4 rounding understates an age",
		detector{"control/contact", "TestRoundingDoesNotUnderstateAge", "Not equal"},
		[]replacement{{"control/contact/delta.go", "Add(-remainder - lease.BoundDrift(remainder))", "Add(remainder)"}}},
	{"D5 call trusts its samples",
		detector{"simulation/dst", "TestCallMakesUpForFrozenControllers", "the estimate is high"},
		[]replacement{{"control/fleet/call_energy.go", "call.Run.WattSeconds += correction.WattSeconds", ""}}},
	{"D5 call lowers the commitment too far", expectViolation("E7: the active commitment"), []replacement{
		{"control/escrow/call.go", "l.ActiveCommitment-energy", "l.ActiveCommitment-2*energy"},
	}},
	{"D5 call releases more than its energy", expectViolation("P6: a standby call"), []replacement{
		{"control/round/call_supply.go", "energy := s.view.State.GetCallBacking(s.call, s.now)",
			"energy := 2 * s.call.GetEnergy()"},
	}},
	{"D5 long call releases the contingency",
		detector{"control/round", "TestLongCallReleasesOnlyTheCommitment", "released energy"}, []replacement{
			{"control/round/call_supply.go", "s.getDeficit()-s.excess", "s.getDeficit()"},
		}},
	{"D5 later call moves an overdue refill's deadline",
		detector{"control/round", "TestLaterCallKeepsTheDeadlineOfAnOverdueRefill", "earlier refill"}, []replacement{
			{"control/fleet/call_refill.go", "next.Earlier = append(next.Earlier, part)", ""},
		}},
	{"E5 a call's release splits the fleet",
		detector{"control/round", "TestCallCreatesNoSplitForTheNextCall", "of confirmed shares are out of contact"},
		[]replacement{{"control/round/split.go", "v.State.Sites[index].ShareBeforeCalls", "0"}}},
	{"S4 the loss of an earlier island releases the share",
		detector{"site/controller", "TestIslandUsesTheShareOnlyOnceItsOwnLossIsSaved", "lowest charge is"},
		[]replacement{{"site/controller/island.go", " && reportedAt >= i.since", ""}}},
	{"D5 call in a split ignores the setting", expectViolation("P4: a lowering is saved"), []replacement{
		{"control/round/call.go", "l.State.Standby.AllowsCallInSplit", "true"},
		{"control/fleet/call_energy.go", "t.Standby.AllowsCallInSplit", "true"},
	}},
	{"D5 call spends the shares of silent sites", expectViolation("E5: .* without contact"), []replacement{
		{"control/round/call.go", "supply.sites[index].releasable = 0", ""},
	}},
	{"D5 orders take the called energy",
		detector{"simulation/dst", "TestCallGetsItsEnergyDespiteOrderAndLeaderCrash", "first half"}, []replacement{
			{"control/round/call.go", "!supply.canServeOrders(", "false && supply.canServeOrders("},
		}},
	{"D5 commitment does not return", expectViolation("P2: the commitment stays"), []replacement{
		{"control/fleet/call_refill.go", "t.Ledger.RestoreCommitment()", ""},
	}},
	{"D5 refill yields to orders past its deadline",
		detector{"control/round", "TestCallSpendsWholeCommitmentAndRefills", "at the deadline"}, []replacement{
			{"control/round/charging.go", "ActiveCommitment + urgentRefill", "ActiveCommitment + 0*urgentRefill"},
		}},
	{"S2 command outlasts the lease", expectViolation("S2: "), []replacement{
		{"site/controller/regulator.go", "min(CommandTimeout, g.leaseEnd.Sub(now))", "CommandTimeout"},
	}},
	{"S2 discharge lasts until the lease ends", expectViolation("S2: "), []replacement{
		{"site/controller/regulator.go", "min(CommandTimeout, g.leaseEnd.Sub(now))", "g.leaseEnd.Sub(now)"},
	}},
	{"S2 command runs through the floor", expectViolation("P1: "), []replacement{
		{"site/controller/regulator.go", "r.computeTimeout(now, command.Power, isForced)", "CommandTimeout"},
	}},
	{
		"S2 unknown charge permits discharge",
		detector{"site/controller", "TestLastingLossOfChargeLowersHeld", "true power is"},
		[]replacement{
			{"site/controller/regulator.go", "if !r.isChargeValid() {", "if false {"},
		},
	},
	{"S2 an untested reversion timer is trusted",
		detector{"site/device/sunspec", "TestOnlyAProvenTimerPermitsPower", "An error is expected"}, []replacement{
			{"site/device/sunspec/timertest.go", ", fault: wire.FaultTimerUntested}", "}"},
		}},
	{"E8 a tripped battery confirms its share",
		detector{"site/controller", "TestUndeliverableEnergyConfirmsNoShare", "Held is"}, []replacement{
			{"site/controller/health.go", "case r.getFaults()&wire.FaultsWithoutReserve != 0, ", "case "},
		}},
	{"S4 an island spends a leased share",
		detector{"site/controller", "TestIslandKeepsTheShareUntilTheCenterLowersIt", "lowest charge is"}, []replacement{
			{"site/controller/island.go", "if i.isShareReleased {", "if true {"},
		}},
	{"S4 one islanded sample releases the client's reserve",
		detector{"site/controller", "TestBriefEvidenceOfAnIslandReleasesNothing", "MinimumReserve is"}, []replacement{
			{"site/controller/island.go", " || now.Sub(i.since) < confirmationTime", ""},
		}},
	{
		"S3 anchor of another boot is accepted",
		detector{"site/controller", "TestRestartRevivesNoLease", "Mode is"},
		[]replacement{
			{
				"site/controller/controller.go",
				"report.anchor == envelope.Anchor",
				"report.anchor.Sequence == envelope.Anchor.Sequence",
			},
		},
	},
	{
		"S3 restarted site assumes a floor of zero",
		detector{"site/controller", "TestSelfDischargeNeverEntersTheGuardBandWithoutALease", "lowest charge is"},
		[]replacement{
			{"site/controller/controller.go", "hasFloor: c.mode != wire.ModeHold", "hasFloor: true"},
		},
	},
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
	{"R2 witness matches any disk", expectViolation("P3: |R2: |panic: "), []replacement{
		{"replication/replica/witness.go", "(state == w.Saved || state == w.Writing)", "state.Last.Index > 0"},
	}},
	{"R2 recovering voter leaves a witness",
		detector{"replication/replica", "TestRestartDuringRecoveryDoesNotTrustOldDisk", "applied index .* with digest"},
		[]replacement{{"replication/replica/witness.go", "if !r.recovery.isComplete {", "if false {"}}},
	{"R2 witness omits the fence term",
		detector{"replication/replica", "TestWitnessKeepsFenceTerm", "Should be false"},
		[]replacement{{"replication/replica/witness.go", "fenceTerm: witness.FenceTerm, ", ""}}},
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
	{"R4 leader writes before every member is upgraded", detector{
		"control/round", "TestClusterVersionRisesOnlyOnceEveryMemberSupportsIt", "commands while a member",
	}, []replacement{
		{"control/round/version.go", "if !l.CanWriteEntries() {", "if false {"},
	}},
	{"R4 entry with an unknown field is applied", detector{
		"control/fleet", "TestEntryOfANewerVersionIsRefused", "An error is expected",
	}, []replacement{
		{"control/fleet/encoding.go", "decoder.DisallowUnknownFields()", ""},
	}},
	{"R4 snapshot loses a field", expectViolation("P3: node . has digest"), []replacement{
		{"control/fleet/snapshot.go", "state.rebuildIndexes()", "state.rebuildIndexes(); state.Audit.LastSequence = 0"},
	}},
	{"T1 duplicate reading is stored", expectViolation("T1: the store counts"), []replacement{
		{"center/telemetry/runs.go", "r.contains(added.bootID, added.first)", "false"},
	}},
	{
		"T1 site discards a dropped reading",
		expectViolation("T1: "),
		[]replacement{
			{
				"site/controller/session.go",
				"s.session.upload.handleReceipt(receipt)",
				"s.config.Spool.ConfirmReadings(receipt.Dropped); s.session.upload.handleReceipt(receipt)",
			},
		},
	},
	{
		"T2 difference spans two meter epochs",
		detector{"center/telemetry", "TestMeterFaultsAddNoEnergy", "totals.*: expected"},
		[]replacement{
			{"center/telemetry/runs.go", " && earlier.tail.epoch == later.head.epoch", ""},
		},
	},
	{"T2 backlog adds energy that a register difference covered", expectViolation("T2: "), []replacement{
		{"center/telemetry/runs.go", "changes.addEnergy(interval, Energy{}.subtract(gap))", ""},
	}},
	{"P6 fleet trade also takes the energy of a regional trade",
		detector{"economics/settlement", "TestNoEnergyIsAttributedTwiceOrLost", "Not equal"},
		[]replacement{
			{"economics/settlement/attribution.go", "remaining[region] -= energy", "remaining[region] -= 0 * energy"},
		},
	},
	{"retention deletes a closed month",
		detector{"center/telemetry", "TestStatementsOutliveRetention", "Not equal"},
		[]replacement{{"center/telemetry/retention.go", "if isPermanent ||", "if isPermanent && false ||"}},
	},
	{
		"T2 site does not mark a reset",
		detector{"site/controller", "TestMeterDiscontinuitiesAddNoEnergy", "register is"},
		[]replacement{
			{"site/controller/measurements.go", "result == verdictStep", "false"},
		},
	},
}
