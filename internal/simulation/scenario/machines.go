package scenario

import (
	"fmt"
	"maps"
	"slices"
)

// Machine is the part of a fleet that runs on one machine: Plan.Sites[FirstSite:EndSite], all of one region.
type Machine struct {
	Region             string
	FirstSite, EndSite int
}

// DivideFleet divides the site processes over machineCount machines. No machine has sites of two
// regions, so a cut of machines can be a cut of a region.
func (s *Scenario) DivideFleet(machineCount int) ([]Machine, error) {
	if s.CountEvents(ReplaceAuthority) > 0 {
		return nil, fmt.Errorf("action %s needs a run on one machine", ReplaceAuthority)
	}
	totalSiteCount, sitesPerProcess := s.Fleet.CountSites(), s.Fleet.SitesPerProcess
	var machines []Machine
	firstSite := 0
	for _, region := range slices.Sorted(maps.Keys(s.Fleet.Regions)) {
		siteCount := s.Fleet.Regions[region]
		if siteCount%sitesPerProcess != 0 {
			return nil, fmt.Errorf(
				"fleet.regions.%s is %d, expected a multiple of fleet.sites_per_process (%d)",
				region,
				siteCount,
				sitesPerProcess,
			)
		}
		processCount := siteCount / sitesPerProcess
		count := ((firstSite+siteCount)*machineCount+totalSiteCount/2)/totalSiteCount - len(machines)
		if err := checkBounds("the machine count of region "+region, count, 1, processCount); err != nil {
			return nil, fmt.Errorf("with %d site machines, %w", machineCount, err)
		}
		getBoundary := func(index int) int { return firstSite + index*processCount/count*sitesPerProcess }
		for index := range count {
			machines = append(machines, Machine{region, getBoundary(index), getBoundary(index + 1)})
		}
		firstSite += siteCount
	}
	return machines, nil
}

// SelectMachine returns a plan with only the sites and the churn of machine, and without events.
func (p *Setup) SelectMachine(machine Machine) *Setup {
	part := &Setup{Scenario: new(*p.Scenario), Sites: slices.Clone(p.Sites[machine.FirstSite:machine.EndSite])}
	part.Events = nil
	for index := range part.Sites {
		part.Sites[index].ProcessIndex = index / p.Fleet.SitesPerProcess
	}
	part.ProcessSites = part.groupSites()
	for _, outage := range p.Outages {
		outage.SiteIndex -= machine.FirstSite
		if outage.SiteIndex >= 0 && outage.SiteIndex < len(part.Sites) {
			part.Outages = append(part.Outages, outage)
		}
	}
	return part
}
