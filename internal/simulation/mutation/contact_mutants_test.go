package mutation

// contactMutants break the rules of statuses and contact.
var contactMutants = []mutant{
	{
		"R6 one clock moves calendar time",
		detector{"control/contact", "TestOneWrongClockDoesNotMoveCalendarTime", "Max difference"},
		[]replacement{
			{"control/contact/calendar.go", "lowerBounds[(len(e.voters)-1)/2]", "lowerBounds[len(e.voters)-1]"},
		},
	},
	{"E5 a node's delay counts as its sites' silence",
		detector{"simulation/dst", "TestSlowGatewaysCauseNoRefusal", "is refused"},
		[]replacement{{"control/contact/watermark.go", "watermark.node == record.Node", "false"}}},
	{"E5 a lost node excuses its sites' silence",
		detector{"control/contact", "TestLostOrHungNodeExcusesNoSilence", "sends no batch"},
		[]replacement{{"control/contact/watermark.go", " || link.isLost()", ""}}},
	{"D3 the leader's backlog ends a gateway's stream",
		detector{"control/contact", "TestGatewayServesAgainDespiteTheLeadersBacklog", "step 111"},
		[]replacement{{"control/contact/exchange.go", "if link.isLost() &&", "if link.lag >= nodeTimeout &&"}}},
	{
		"D3 a slow fleet gets no order",
		detector{"simulation/dst", "TestOrderReachesTheFleetIfAllGatewaysAreLate", "the fleet's power"},
		[]replacement{
			{"control/contact/responsiveness.go", "paceSlow && isFleetSlow", "paceSlow && isFleetSlow && false"},
		},
	},
	{"R5 a false sequence hides later statuses",
		detector{"center/controlplane", "FuzzSiteReport", "the share of a failed battery"},
		[]replacement{{"control/contact/table.go", "r.Status.Sequence < stored.Status.Sequence", "false"}}},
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
	{"T4 rounding understates an age",
		detector{"control/contact", "TestRoundingDoesNotUnderstateAge", "Not equal"},
		[]replacement{{"control/contact/delta.go", "Add(-remainder - lease.BoundDrift(remainder))", "Add(remainder)"}}},
}
