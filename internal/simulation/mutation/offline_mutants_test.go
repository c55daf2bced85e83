package mutation

const offlineModelTest = "TestPartsNeverRiseAboveTheTradesWhicheverVersionsTheSitesHold"

// doubleDelivery matches either check that sees a part at two sites.
const doubleDelivery = "F1: the offline parts rise|within the offline duration"

// offlineMutants break the rules of offline delivery.
var offlineMutants = []mutant{
	{
		"F1 stop's answer ends with the lease",
		detector{
			"simulation/dst",
			"TestStopEndsTheOfflinePartsThatItReachesAndListsTheOthers",
			"G3: .* holds its timetable",
		},
		[]replacement{{"control/fleet/presence.go", "s.BoundOfflineEnd(site).Add(lease.AnchorTimeGuard)", "0"}},
	},
	{
		"F1 part rises before another is confirmed lower",
		detector{"control/offline", offlineModelTest, "exceed the trades"},
		[]replacement{
			{"control/offline/site.go", ".Join(s.Previous.Setpoints.GetRangeWithin(slot.Start, slot.End))", ""},
		},
	},
	{"F1 part extends without headroom", detector{"control/offline", offlineModelTest, "exceed the trades"},
		[]replacement{{"control/offline/division.go", ".Extend(held)", ".Join(current)"}}},
	{
		"F1 leader counts only the newest part",
		detector{"simulation/dst", "TestOfflineSeeds", "F1: the offline parts rise"},
		[]replacement{{"control/round/offline_sites.go", "timetables[1] = part.Previous", "_ = part.Previous"}},
	},
	{
		"F1 part of a silent site is released with its lease",
		detector{"simulation/dst", "TestWithdrawalEndsOnlyTheOfflinePartsThatItReaches", "F1: the offline parts rise"},
		[]replacement{{
			"control/round/offline.go", "view.getLatestOfflineEnd(index) == 0",
			"view.Now.Sub(l.anchorAppliedAt[index]) > lease.Duration",
		}},
	},
	{
		"F1 timetable outlasts its duration",
		detector{"site/controller", "TestOfflineTimetableFollowsTheLeaseAsStated", "true power"},
		[]replacement{{"protocol/lease/offline.go", "anchor+t.Duration-BoundDrift(t.Duration)", "anchor+t.Duration"}},
	},
	{
		"F1 timetable outlasts a blackout", detector{"site/controller", "TestOfflineTimetableEndsEarly", "blackout"},
		[]replacement{{"site/controller/controller.go", "if c.regulator.island.isActive() {", "if false {"}},
	},
	{
		"F1 timetable outlasts a dismissal", detector{"site/controller", "TestOfflineTimetableEndsEarly", "dismissal"},
		[]replacement{{"site/controller/controller.go", "now.Instant), offlineFollower{}", "now.Instant), c.offline"}},
	},
	{
		"F1 timetable spends the share",
		detector{"site/controller", "TestOfflineTimetableEndsAtTheFloorAsStated", "at the floor"},
		[]replacement{
			{
				"site/controller/offline.go",
				"target.leaseEnd = f.origin",
				"target.floor = target.floors.Base()\n\ttarget.leaseEnd = f.origin",
			},
		},
	},
	{
		"F1 close by a proxy is evidence",
		detector{"simulation/dst", "TestOfflinePartIsDeliveredOnceAfterAProxyClosesTheConnections", doubleDelivery},
		[]replacement{{"center/session/closure.go", " && s.evidence.isDirect", ""}},
	},
	{
		"F1 reset is evidence",
		detector{"simulation/dst", "TestOfflinePartIsDeliveredOnceAfterAFirewallResetsTheConnections", doubleDelivery},
		[]replacement{{"center/session/closure.go", " && !errors.Is(failure, syscall.ECONNRESET)", ""}},
	},
	{
		"F1 close of a spare connection is evidence",
		detector{"simulation/dst", "TestOfflinePartIsDeliveredOnceAfterAProxyClosesTheSpareConnection", doubleDelivery},
		[]replacement{{"control/round/statements.go", "record = record.WithoutSpareClosure()", ""}},
	},
	{
		"F1 unconfirmed dismissal is evidence",
		detector{"simulation/dst", "TestOfflinePartIsDeliveredOnceAfterALostDismissal", doubleDelivery},
		[]replacement{{"center/session/closure.go", "isProven := ", "isProven := errors.Is(failure, ErrRevoked) || "}},
	},
	{
		"F1 refusal of a Hello is evidence",
		detector{"simulation/dst", "TestOfflinePartIsDeliveredOnceAfterTheRefusalOfAHelloIsLost", doubleDelivery},
		[]replacement{{"center/session/session.go", " && !s.evidence.hasInheritedTimetable", ""}},
	},
	{
		"F1 statement omits the timetable",
		detector{"simulation/dst", "TestRetiredSiteStaysCountedAtItsOfflinePart", "after the retirement"},
		[]replacement{{"site/controller/statement.go", "offline.replaceFallback(now, target)", "target"}},
	},
	{
		"F1 call delivers a silent site's part again",
		detector{"simulation/dst", "TestAnnouncedOfflineCallCountsARegionThatWasCutOffBeforeIt", "during the call"},
		[]replacement{{"control/round/call_silence.go", " || v.State.Offline.FindPart(site) != nil", ""}},
	},
	{
		"F1 earlier release counts as following",
		detector{"control/round", "TestControllerOfAnEarlierReleaseGetsNoOfflinePart", "Should be zero"},
		[]replacement{{"protocol/wire/offline.go", "return s.TogglesDemandLimit", "return true"}},
	},
}
