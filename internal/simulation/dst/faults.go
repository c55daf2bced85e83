package dst

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// maxControllerDowntime keeps self-discharge within the guard band, as the promises assume.
const maxControllerDowntime = time.Hour

// drawFaultEnd returns the end of a fault that starts now.
func (s *simulation) drawFaultEnd() units.Instant {
	return s.limitFaultEnd(s.drawDuration(time.Second, 8*time.Second, time.Minute, s.profile.FaultPeriod/8))
}

// limitFaultEnd returns the end of a fault of duration that starts now. No fault outlasts faultsEnd.
func (s *simulation) limitFaultEnd(duration time.Duration) units.Instant {
	end := min(s.faultsEnd, s.now.Add(duration))
	s.latestFaultEnd = max(s.latestFaultEnd, end)
	return end
}

// cutLinks cuts the traffic from side to others, from others to side, or both.
func (s *simulation) cutLinks(name string, side, others []*host, end units.Instant) {
	direction := drawElement(s.random, "both ways", "both ways", "outgoing", "incoming")
	s.recordEvent(
		name+", "+direction,
		"addresses %v from %v until %v",
		listAddresses(side),
		listAddresses(others),
		time.Duration(end),
	)
	for _, inside := range side {
		for _, outside := range others {
			if direction != "incoming" {
				inside.cutUntil[outside.address] = max(inside.cutUntil[outside.address], end)
			}
			if direction != "outgoing" {
				outside.cutUntil[inside.address] = max(outside.cutUntil[inside.address], end)
			}
		}
	}
}

func listAddresses(hosts []*host) (addresses []int) {
	for _, h := range hosts {
		addresses = append(addresses, h.address)
	}
	return addresses
}

// drawSiteHosts returns one site or one whole region.
func (s *simulation) drawSiteHosts() (hosts []*host) {
	first, isRegional := s.drawSite(), s.drawBool(0.5)
	for _, h := range s.sites {
		if h == first || isRegional && h.definition.Region == first.definition.Region {
			hosts = append(hosts, &h.host)
		}
	}
	return hosts
}

// drawVoterHosts returns all voters in a random order that starts with drawVoter.
func (s *simulation) drawVoterHosts() []*host {
	hosts := []*host{&s.drawVoter().host}
	for _, index := range s.random.Perm(len(s.voters)) {
		if other := &s.voters[index].host; other != hosts[0] {
			hosts = append(hosts, other)
		}
	}
	return hosts
}

func (s *simulation) cutSites() {
	nodes, end := s.drawNodeHosts(), s.drawFaultEnd()
	if s.drawBool(0.4) {
		// The return races with the expiry.
		end = s.limitFaultEnd(28*time.Second + s.drawDuration(12*time.Second))
	}
	if s.drawBool(0.25) {
		s.cutLinks("partial site cut", s.drawSiteHosts(), nodes[:1+s.random.IntN(len(nodes)-1)], end)
	} else {
		s.cutLinks("site cut", s.drawSiteHosts(), nodes, end)
	}
}

func (s *simulation) cutVoters() {
	voters := s.drawVoterHosts()
	if sideCount := 1 + s.random.IntN(len(voters)/2); s.drawBool(0.3) {
		s.cutLinks("partial voter cut", voters[:sideCount], voters[sideCount+1:], s.drawFaultEnd())
	} else {
		s.cutLinks("voter cut", voters[:sideCount], voters[sideCount:], s.drawFaultEnd())
	}
}

func (s *simulation) degradeLinks() {
	s.degradeHosts(drawElement(s.random, s.drawSiteHosts(), s.drawVoterHosts()[:1+s.random.IntN(len(s.voters))]))
}

func (s *simulation) degradeHosts(hosts []*host) {
	degraded := degradation{
		until:                s.drawFaultEnd(),
		lossProbability:      drawElement(s.random, 0, 0.05, 0.3),
		duplicateProbability: drawElement(s.random, 0, 0.3),
		maxDelay: drawElement(
			s.random,
			50*time.Millisecond,
			500*time.Millisecond,
			4*time.Second,
			20*time.Second,
		),
		isOrdered: s.drawBool(0.3),
	}
	s.recordEvent("degraded links", "addresses %v, %+v", listAddresses(hosts), degraded)
	for _, h := range hosts {
		h.degradation = degraded
	}
}

func (s *simulation) crashVoter() {
	v, end := s.drawVoter(), s.drawFaultEnd()
	if v.node.isStopped {
		return
	}
	s.recordEvent("voter crash", "node %d until %v", v.id, time.Duration(end))
	s.stopNode(v.node, s.drawBool(0.3))
	s.scheduleAt(nil, end, func() { s.startNode(v) })
	// R2 tolerates one rolled-back disk at a time.
	if s.drawBool(0.4) ||
		slices.ContainsFunc(s.voters, func(other *voter) bool { return other != v && other.isRolledBack }) {
		return
	}
	v.isRolledBack = true
	if s.drawBool(0.6) {
		s.recordEvent("old voter disk", "node %d", v.id)
		v.disk = v.backup
	} else {
		s.recordEvent("empty voter disk", "node %d", v.id)
		v.disk = voterDisk{}
	}
}

func (s *simulation) crashAllVoters() {
	s.recordEvent("cluster power loss", "%d voters", len(s.voters))
	for _, v := range s.voters {
		if !v.node.isStopped {
			s.stopNode(v.node, true)
			s.scheduleAt(nil, s.limitFaultEnd(s.drawDuration(3*time.Second)), func() { s.startNode(v) })
		}
	}
}

func (s *simulation) pauseProcess(name string, h *host, paused *process) {
	if paused.isRunning() {
		end := min(s.drawFaultEnd(), s.now.Add(maxControllerDowntime))
		s.recordEvent(name, "address %d until %v", h.address, time.Duration(end))
		paused.isPaused = true
		s.scheduleAt(nil, end, paused.resumeEvents)
	}
}

func (s *simulation) pauseVoter() {
	v := s.drawVoter()
	s.pauseProcess("voter pause", &v.host, v.node.process)
}

func (s *simulation) pauseSite() {
	h := s.drawSite()
	s.pauseProcess("site pause", &h.host, h.controller.process)
}

func (s *simulation) slowVoter() {
	v := s.drawVoter()
	v.slowUntil = s.drawFaultEnd()
	v.maxWriteDelay = drawElement(s.random, 20*time.Millisecond, 400*time.Millisecond, 10*time.Second)
	v.maxApplyDelay = drawElement(s.random, time.Millisecond, 200*time.Millisecond, 5*time.Second)
	s.recordEvent(
		"slow voter",
		"node %d until %v, writes %v, applies %v",
		v.id,
		time.Duration(v.slowUntil),
		v.maxWriteDelay,
		v.maxApplyDelay,
	)
}

func (s *simulation) transferLeadership() {
	if leader, target := s.findLeader(), drawElement(s.random, s.voters...); leader != nil {
		leader.runConsensus(func() {
			s.recordEvent(
				"leadership transfer",
				"to node %d, error %v",
				target.id,
				leader.consensus.TransferLeadership(target.id),
			)
		})
	}
}

// backUpDisks takes the copies to which later crashes roll disks back.
func (s *simulation) backUpDisks() {
	for _, v := range s.voters {
		v.backup = v.disk
	}
	for _, h := range s.sites {
		h.spoolBackup = slices.Clone(h.spool)
	}
}

func (s *simulation) stepWallClock() {
	h := drawElement(s.random, &s.drawVoter().host, &s.drawSite().host)
	h.wallOffset = s.drawWallOffset(drawElement(s.random, 5*time.Second, time.Minute, 48*time.Hour))
	s.recordEvent("wall clock step", "address %d to offset %v", h.address, h.wallOffset)
}

func (s *simulation) crashSite() {
	h, end := s.drawSite(), min(s.drawFaultEnd(), s.now.Add(maxControllerDowntime))
	if !h.controller.isRunning() {
		return
	}
	s.recordEvent("site crash", "%s until %v", h.definition.ID, time.Duration(end))
	h.controller.isStopped = true
	s.scheduleAt(nil, end, h.startController)
	if s.drawBool(0.4) {
		s.recordEvent("old or empty site disk", "%s", h.definition.ID)
		for index := range h.spool {
			h.getReadingState(&h.spool[index]).isErased = true
		}
		h.spool = slices.Clone(drawElement(s.random, nil, h.spoolBackup))
	}
}

func (h *siteHost) injectBatteryEvent(event siteconfig.BatteryEvent) {
	h.sim.recordEvent("battery "+string(event.Action), "%s, %+v", h.definition.ID, event)
	h.batteryEvents = append(h.batteryEvents, event)
	requireNoError(h.battery.ApplyEvents(h.batteryEvents))
}

func (s *simulation) failBattery() {
	h := s.drawSite()
	h.recordEnergyLoss()
	h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionFail})
	s.scheduleAt(
		nil,
		s.drawFaultEnd(),
		func() { h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionRepair}) },
	)
}

func (s *simulation) stepCharge() {
	h := s.drawSite()
	charge := s.drawEnergy(h.definition.Capacity, 0, 1)
	if float64(charge) < h.battery.ComputeState().ChargeWh {
		h.recordEnergyLoss()
	}
	h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: charge})
}

func (s *simulation) resetMeter() {
	s.drawSite().injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionResetMeter})
}
