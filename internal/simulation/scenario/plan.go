package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// minCapacity is the least capacity that the operator API accepts for a site.
const minCapacity = units.KilowattHour

// Setup is a scenario together with everything that its seed determines.
type Setup struct {
	*Scenario
	// Sites is ordered by region name, then by number.
	Sites []Site
	// ProcessSites holds, for each site process, its indexes into Sites.
	ProcessSites [][]int
	// EventSites holds, for each event, its ascending indexes into Sites.
	EventSites [][]int
	// Outages is the churn schedule, ordered by start.
	Outages []Outage
	// Cohorts is empty unless the fleet is synthetic or its cuts are routed. A synthetic fleet has no ProcessSites.
	Cohorts []history.Cohort
}

// Site is one generated site.
type Site struct {
	client.SiteSpec
	ProcessIndex int
	// Cohort is an index into Setup.Cohorts.
	Cohort        int
	InitialCharge units.WattHours
	// Headroom, if not nil, is the charge above the total floor at the start of the measured period.
	Headroom      *units.WattHours
	ClockOffset   time.Duration
	ClockDriftPPM float64
	// RampPercentPerSecond and ResponseDelay are zero for a battery that follows each command at once.
	RampPercentPerSecond float64
	ResponseDelay        time.Duration
	// LoadProfile is nil for a site without a building load.
	LoadProfile *siteconfig.LoadProfile
}

// ScaleCapacity returns percent of the site's capacity.
func (s *Site) ScaleCapacity(percent float64) units.WattHours {
	return units.WattHours(math.Round(float64(s.Capacity) * percent / 100))
}

// Outage is one site's loss of contact, in time since the start of the measured period.
type Outage struct {
	SiteIndex  int
	Start, End time.Duration
}

// NewSetup expands a valid scenario. Equal scenarios give equal setups.
func NewSetup(scenario *Scenario) *Setup {
	plan := &Setup{Scenario: scenario, Sites: generateSites(scenario)}
	if !scenario.Fleet.IsSynthetic {
		plan.ProcessSites = plan.groupSites()
	}
	plan.EventSites = make([][]int, len(scenario.Events))
	for index, event := range scenario.Events {
		if event.Sites == nil {
			continue
		}
		wholeProcesses := event.Action == KillSites || event.Action == PauseSites
		plan.EventSites[index] = plan.selectSites(
			event.Sites,
			wholeProcesses,
			scenario.NewRandom(fmt.Sprint("event sites ", index)),
		)
	}
	if scenario.Fleet.IsSynthetic || scenario.Network.RoutesCuts {
		plan.assignCohorts()
	}
	plan.assignLoads()
	plan.Outages = generateOutages(scenario)
	return plan
}

func (p *Setup) groupSites() [][]int {
	return slices.Collect(slices.Chunk(p.FilterSites(func(int) bool { return true }), p.Fleet.SitesPerProcess))
}

// IsInScope reports whether the fleet, region or group at path has the site.
func (s *Site) IsInScope(path string) bool { return path == "" || path == s.Region || path == s.Group }

func formatGroup(region string, number int) string { return fmt.Sprint(region, "/g", number) }

func generateSites(scenario *Scenario) []Site {
	fleet, random := &scenario.Fleet, scenario.NewRandom("fleet")
	capacities := drawCapacities(fleet.CapacityKWh, fleet.CountSites(), random)
	responseRandom := scenario.NewRandom("battery responses")
	sites := make([]Site, 0, len(capacities))
	for _, region := range slices.Sorted(maps.Keys(fleet.Regions)) {
		for number := range fleet.Regions[region] {
			site := Site{
				SiteSpec: client.SiteSpec{
					ID:       fmt.Sprintf("%s-%d", region, number),
					Region:   region,
					Capacity: capacities[len(sites)],
				},
				ProcessIndex:  len(sites) / fleet.SitesPerProcess,
				ClockOffset:   fleet.ClockOffset.Draw(random),
				ClockDriftPPM: fleet.ClockDriftPPM.Draw(random),
			}
			if fleet.GroupsPerRegion > 0 {
				site.Group = formatGroup(region, number%fleet.GroupsPerRegion)
			}
			site.RatedPower = units.Watts(math.Ceil(float64(site.Capacity) / fleet.DurationHours.Draw(random)))
			site.MakerMinimum = site.ScaleCapacity(fleet.MakerMinimumPercent.Draw(random))
			site.ClientReserve = site.ScaleCapacity(fleet.ClientReservePercent.Draw(random))
			site.InitialCharge = site.ScaleCapacity(fleet.InitialSOCPercent.Draw(random))
			site.RampPercentPerSecond = fleet.RampPercentPerSecond.Draw(responseRandom)
			site.ResponseDelay = fleet.ResponseDelay.Draw(responseRandom)
			sites = append(sites, site)
		}
	}
	if fleet.InitialHeadroomKWh != nil {
		for _, index := range random.Perm(len(sites))[:len(sites)/2] {
			headroomKWh := fleet.InitialHeadroomKWh.Draw(random)
			sites[index].Headroom = new(units.WattHours(headroomKWh * float64(units.KilowattHour)))
		}
	}
	return sites
}

// drawCapacities returns count positive capacities whose sum is exactly count times the mean. Each site
// gets 1 Wh; the rest is divided by rounding cumulative weights, so rounding errors do not accumulate.
func drawCapacities(distribution Lognormal, count int, random *rand.Rand) []units.WattHours {
	cumulativeWeights := make([]float64, count)
	totalWeight := 0.0
	for index := range cumulativeWeights {
		totalWeight += math.Exp(distribution.Sigma * random.NormFloat64())
		cumulativeWeights[index] = totalWeight
	}
	divisible := (distribution.Mean*float64(units.KilowattHour) - 1) * float64(count)
	capacities := make([]units.WattHours, count)
	var assigned units.WattHours
	for index, weight := range cumulativeWeights {
		cumulative := units.WattHours(math.Round(divisible * weight / totalWeight))
		capacities[index] = 1 + cumulative - assigned
		assigned = cumulative
	}
	increaseSmallCapacities(capacities)
	return capacities
}

// increaseSmallCapacities raises every capacity to minCapacity and keeps the sum, at the expense of the first sites.
func increaseSmallCapacities(capacities []units.WattHours) {
	var deficit units.WattHours
	for _, capacity := range capacities {
		deficit += max(minCapacity-capacity, 0)
	}
	for index, capacity := range capacities {
		capacities[index] = max(capacity-deficit, minCapacity)
		deficit -= max(capacity-capacities[index], 0)
	}
}

// FilterSites returns the ascending site indexes for which include is true.
func (p *Setup) FilterSites(include func(index int) bool) []int {
	var indexes []int
	for index := range p.Sites {
		if include(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// selectSites resolves selector. With wholeProcesses, a percentage is drawn process by process, and
// the result includes every site that shares a process with a selected one.
func (p *Setup) selectSites(selector *SiteSelector, wholeProcesses bool, random *rand.Rand) []int {
	selected := p.FilterSites(
		func(index int) bool { return p.Sites[index].IsInScope(selector.Region) },
	)
	switch {
	case selector.Largest != nil:
		slices.SortStableFunc(
			selected,
			func(a, b int) int { return cmp.Compare(p.Sites[b].Capacity, p.Sites[a].Capacity) },
		)
		selected = selected[:*selector.Largest]
	case selector.Percent != nil:
		ranks := random.Perm(len(p.Sites))
		slices.SortStableFunc(selected, func(a, b int) int {
			if wholeProcesses {
				a, b = p.Sites[a].ProcessIndex, p.Sites[b].ProcessIndex
			}
			return cmp.Compare(ranks[a], ranks[b])
		})
		selected = selected[:scaleCount(len(selected), *selector.Percent)]
	}
	if !wholeProcesses {
		return slices.Sorted(slices.Values(selected))
	}
	processSelected := make([]bool, len(p.ProcessSites))
	for _, index := range selected {
		processSelected[p.Sites[index].ProcessIndex] = true
	}
	return p.FilterSites(func(index int) bool { return processSelected[p.Sites[index].ProcessIndex] })
}

// scaleCount returns percent of count, rounded, and at least 1 if percent is positive.
func scaleCount(count int, percent float64) int {
	if percent == 0 {
		return 0
	}
	return max(1, int(math.Round(float64(count)*percent/100)))
}

// generateOutages keeps a constant number of sites offline. It divides the fleet at random into that
// many groups, and in each group one outage starts when the previous one ends.
func generateOutages(scenario *Scenario) []Outage {
	random := scenario.NewRandom("churn")
	shuffled := random.Perm(scenario.Fleet.CountSites())
	groupCount := scaleCount(len(shuffled), scenario.Churn.OfflinePercent)
	var outages []Outage
	for groupIndex := range groupCount {
		group := shuffled[groupIndex*len(shuffled)/groupCount : (groupIndex+1)*len(shuffled)/groupCount]
		for start := time.Duration(0); start < scenario.Duration; {
			end := start + scenario.Churn.Outage.Draw(random)
			outages = append(outages, Outage{SiteIndex: group[random.IntN(len(group))], Start: start, End: end})
			start = end
		}
	}
	slices.SortStableFunc(outages, func(a, b Outage) int { return cmp.Compare(a.Start, b.Start) })
	return outages
}
