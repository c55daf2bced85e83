package dst

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	minSiteCount = 3
	maxSiteCount = 32
	// maxLargeSiteCount replaces maxSiteCount in the runs of a large fleet.
	maxLargeSiteCount = 300
	maxVoterCount     = 5
	maxHostCount      = maxVoterCount + maxLargeSiteCount + maxGatewayCount
)

func (s *simulation) createCluster() {
	latency := drawElement(s.random, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond)
	s.checkpointEntryCount = drawElement[uint64](s.random, 60, 250)
	for index := range drawElement(s.random, 3, 3, maxVoterCount) {
		id := units.NodeID(index + 1)
		s.members = append(s.members, replica.Member{ID: id, Address: fmt.Sprintf("node-%d", id)})
		s.voters = append(
			s.voters,
			&voter{id: id, host: host{address: index, latency: latency, wallOffset: s.drawWallOffset(5 * time.Second)}},
		)
	}
	s.machines = slices.Clone(s.voters)
	write, err := replica.NewInitialWrite(s.members)
	requireNoError(err)
	for _, v := range s.voters {
		v.disk.log = replica.Disk{}.ApplyWrite(write)
		v.backup = v.disk
		s.startNode(v)
	}
}

func (s *simulation) drawWallOffset(limit time.Duration) time.Duration {
	return s.drawDuration(2*limit) - limit
}

func (s *simulation) drawEnergy(total units.WattHours, lowFraction, highFraction float64) units.WattHours {
	return units.WattHours(float64(total) * s.drawFloat(lowFraction, highFraction))
}

func (s *simulation) createFleet() {
	s.regionCount = 1 + s.random.IntN(4)
	if s.profile.HasGroups { // Each group needs a few sites.
		s.regionCount = min(s.regionCount, 2)
	}
	extraLimit := s.profile.MaxSiteCount - minSiteCount + 1
	s.addSites(s.profile.AddedSiteCount + minSiteCount + s.random.IntN(drawElement(s.random, extraLimit/2, extraLimit)))
	s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
		Commitment: new(s.drawEnergy(s.sumCapacity(), 0.1, 0.3)), Contingency: s.drawContingency(),
		Accounting: new(drawElement(s.random, lease.Stacked, lease.Stacked, lease.Overlapping)),
		// At the default of 10%, one silent site would split most of these small fleets.
		SplitFleetPercent: new(drawElement(s.random, 10.0, 35, 60)),
	}})
	s.placeOrder()
}

func (s *simulation) addSites(count int) {
	var definitions []fleet.SiteDefinition
	for range count {
		definitions = append(definitions, s.createSite().definition)
	}
	s.submitChange(fleet.Change{AddSites: definitions})
}

// createSite starts an unregistered site with a constant load.
func (s *simulation) createSite() *siteHost {
	h := s.drawSiteHost()
	h.load = h.definition.RatedPower / 2
	s.startSite(h, siteconfig.Battery{
		Load: h.load, InitialCharge: s.drawEnergy(h.definition.Capacity, 0.1, 1), Efficiency: s.drawFloat(0.85, 1),
	})
	return h
}

// drawSiteHost returns the next site. Low region numbers are more likely, and 1 site in 8 is 20 times larger.
func (s *simulation) drawSiteHost() *siteHost {
	capacity := s.drawEnergy(units.MegawattHour, 0.1, 1)
	if s.drawBool(1.0 / 8) {
		capacity *= 20
	}
	h := &siteHost{
		sim:          s,
		boots:        map[lease.BootID]*siteProcess{},
		readingTruth: readingTruth{meterRanges: map[uint64]meterRange{}},
	}
	h.host = host{
		address: maxVoterCount + len(s.sites), wallOffset: s.drawWallOffset(5 * time.Second),
		latency: drawElement(s.random, time.Millisecond, 10*time.Millisecond, 60*time.Millisecond),
	}
	h.definition = fleet.SiteDefinition{
		ID: fmt.Sprintf(
			"site-%d",
			len(s.sites),
		),
		Region:        fmt.Sprintf("region-%d", min(s.random.IntN(s.regionCount), s.random.IntN(s.regionCount+1))),
		Capacity:      capacity,
		MakerMinimum:  s.drawEnergy(capacity, 0, 0.1),
		ClientReserve: s.drawEnergy(capacity, 0, 0.4),
		RatedPower:    capacity.Over(time.Duration(float64(s.profile.MaxChargeTime) * s.drawFloat(0.4, 1))),
	}
	h.definition.Group = s.drawGroup(h.definition.Region)
	return h
}

func (s *simulation) startSite(h *siteHost, battery siteconfig.Battery) {
	battery.Capacity, battery.RatedPower = h.definition.Capacity, h.definition.RatedPower
	battery.ResponseDelayMillis = max(battery.ResponseDelayMillis, s.responseDelay.Milliseconds())
	if s.profile.hasSlowInverters {
		delays := inverterDelays[len(s.sites)%len(inverterDelays)]
		battery.ResponseDelayMillis, h.statedStartDelay = delays.actual.Milliseconds(), delays.stated
	}
	if s.profile.hasInexactInverters {
		h.statedError = battery.Capacity / inverterErrorDivisor
	}
	var err error
	h.battery, err = simulated.New(simulated.Config{
		SiteID:        h.definition.ID,
		Parameters:    battery,
		ReadWall:      func() time.Time { return calendarOrigin.Add(time.Duration(s.now)) },
		Now:           func() units.Instant { return s.now },
		ConvertToTrue: func(local units.Instant) units.Instant { return h.controller.convertToTrue(local) },
		SaveState: func(next simulated.State) error {
			if h.battery != nil {
				h.checkBatteryChange(next)
				h.scheduleRampStep(next)
			}
			return nil
		},
	}, simulated.State{})
	requireNoError(err)
	s.sites = append(s.sites, h)
	h.startController()
}

func (s *simulation) sumCapacity() (total units.WattHours) {
	for _, h := range s.sites {
		if !h.isRetired {
			total += h.definition.Capacity
		}
	}
	return total
}

func (s *simulation) drawSite() *siteHost { return drawElement(s.random, s.sites...) }

// findLeader returns the running node that leads the highest term, or nil.
func (s *simulation) findLeader() (leader *node) {
	for _, v := range s.voters {
		if n := v.node; n.isRunning() && n.status.IsLeader && (leader == nil || n.status.Term > leader.status.Term) {
			leader = n
		}
	}
	return leader
}

// drawVoter returns the leader in at least half of all calls, if there is one.
func (s *simulation) drawVoter() *voter {
	if leader := s.findLeader(); leader != nil && s.drawBool(0.5) {
		return leader.voter
	}
	return drawElement(s.random, s.voters...)
}
