// Package economics applies the planner to a running fleet: it turns saved terms, prices and telemetry
// into plans, and into the inputs of earnings. It works on a copy of the node's state, and so holds no lock.
package economics

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	readingsPerInterval = int64(telemetry.TotalInterval / lease.ReportInterval)
	// minCompleteCount is the number of readings from which their mean stands for a whole interval.
	minCompleteCount = readingsPerInterval * 9 / 10
	// maxOverload is a ratio of mean power to rated power that no battery reaches, with the errors of its meter and
	// clock.
	maxOverload = 1.2
	// SitesPerTask is the number of sites that one goroutine processes.
	SitesPerTask = 64
)

// Site is the copied state of one site.
type Site struct {
	Index                   units.SiteIndex
	ID                      string
	Region                  int
	Capacity, Floor, Charge units.WattHours
	RatedPower, Load        units.Watts
	// FormerPower is a higher RatedPower that the site has had, or 0.
	FormerPower units.Watts
	// PriceGroup is the scope index of the group whose prices apply, or zero.
	PriceGroup int
	// FormerRegions is that of fleet.Site, with the same groups, and without the moves between two that share prices.
	FormerRegions []fleet.FormerRegion
	// HasSharedInverter is that of fleet.Site.
	HasSharedInverter bool
	// IsInactive is set for a site that is retired, or has never had a lease.
	IsInactive bool
	// HasStatus is false if Charge and Load are unknown, or the site is retired or out of service.
	HasStatus bool
	// IsRefilling is true while a blackout explains a charge below Floor.
	IsRefilling bool
	// ChargeGoals are those of temporary raises.
	ChargeGoals []round.ChargeGoal
}

// getPlannedFloor returns the floor that a plan must reach. After a blackout the site refills its reserve under its
// demand limit, so the plan must not raise that limit to do so at once.
func (s *Site) getPlannedFloor() units.WattHours {
	if s.IsRefilling {
		return min(s.Charge, s.Floor)
	}
	return s.Floor
}

// Inputs is the state that plans and earnings need.
type Inputs struct {
	Time    time.Time
	Saved   commercial.Inputs
	Regions []string
	// Sites holds the sites that have a tariff or prices. MovedSites holds the others that have changed their region.
	// FleetSize counts all.
	Sites, MovedSites []Site
	FleetSize         int
	ClosedMonths      commercial.ClosedMonths
	// DiscardedUntil is fleet.State.TelemetryDiscardedUntil.
	DiscardedUntil units.UnixMilli
	// StartZones and EndZones hold, by site ID, the time zones in which the adjacent months were closed, if they were.
	StartZones, EndZones map[string]string
	// Reservation is nil unless this node leads and energy is sold ahead.
	Reservation *capability.Reservation
	// IsBackground, unless nil, limits UpdateReport to one core for as long as it returns true.
	IsBackground func() bool
}

// CopyInputs copies the sites with an index from first up to end.
func CopyInputs(view *round.View, first, end units.SiteIndex) *Inputs {
	state := view.State
	inputs := &Inputs{
		Time:         view.Time,
		Saved:        state.Economics,
		Regions:      slices.Clone(state.Regions),
		FleetSize:    len(state.Sites),
		ClosedMonths: state.ClosedMonths,

		DiscardedUntil: state.TelemetryDiscardedUntil,
	}
	if inputs.Saved.Revision == (lease.Version{}) {
		return inputs
	}
	inputs.Reservation = view.GetReservation()
	inputs.Sites = make([]Site, 0, end-first)
	for index := first; index < end; index++ {
		row, record := &state.Ledger.Rows[index], &view.Records[index]
		list, priceGroup := &inputs.MovedSites, findPriceGroup(&inputs.Saved, state.GetSiteScope(index))
		former := listPriceMoves(&inputs.Saved, state.Sites[index].FormerRegions, cmp.Or(priceGroup, row.Region))
		if inputs.Saved.GetTerms(index).Tariff != "" || inputs.Saved.HasPrices(cmp.Or(priceGroup, row.Region)) {
			list = &inputs.Sites
		}
		if list == &inputs.Sites || len(former) > 0 {
			*list = append(*list, Site{
				FormerRegions: former,
				PriceGroup:    priceGroup,
				Index:         index,
				ID:            state.Sites[index].ID,
				Region:        row.Region,
				Capacity:      view.GetCapacity(index),
				Floor:         view.GetPlannedFloor(index),
				Charge:        record.Status.Charge,
				RatedPower:    state.Sites[index].RatedPower,
				FormerPower:   state.Sites[index].FormerPower,
				IsInactive:    row.State == escrow.Retired || row.State == escrow.NeverLeased,
				Load:          record.Status.Load,
				HasStatus: record.IsKnown() && !record.Status.HasLastingChargeFault() && row.State != escrow.Retired &&
					record.Status.Flags&wire.FlagLoadUnknown == 0 &&
					!view.LacksMeter(index) &&
					row.Service != escrow.OutOfService,
				IsRefilling: record.Status.Flags&(wire.FlagIslanded|wire.FlagRefilling) != 0,
				ChargeGoals: view.ListChargeGoals(index),

				HasSharedInverter: state.Sites[index].HasSharedInverter,
			})
		}
	}
	return inputs
}

// GetPastLoad returns the load that an operator has imported for site.
func (i *Inputs) GetPastLoad(site *Site) planner.PastLoad {
	return planner.PastLoad(i.Saved.GetPastLoad(site.Index).Load)
}

// GetEarliestLocalTime returns Time in the westernmost time zone of the sites.
func (i *Inputs) GetEarliestLocalTime() time.Time {
	earliest, lowestOffset, isSeen := i.Time.UTC(), math.MaxInt, map[string]bool{}
	for _, site := range i.Sites {
		if zone := i.Saved.GetTerms(site.Index).TimeZone; !isSeen[zone] {
			isSeen[zone] = true
			if location, err := time.LoadLocation(zone); err == nil {
				if _, offset := i.Time.In(location).Zone(); offset < lowestOffset {
					earliest, lowestOffset = i.Time.In(location), offset
				}
			}
		}
	}
	return earliest
}

// Group is a set of sites with the same tariff, time zone and prices.
type Group struct {
	Tariff   *tariff.Tariff
	Location *time.Location
	prices   commercial.PriceBook
	// positions are indexes into Inputs.Sites.
	positions []int
}

type groupKey struct {
	tariff, timeZone string
	priceScope       int
}

// groupSet finds the groups of sites under one value of the saved inputs.
type groupSet struct {
	saved   *commercial.Inputs
	byKey   map[groupKey]*Group
	tariffs map[string]*tariff.Tariff
	// prices is by price scope.
	prices map[int]commercial.PriceBook
}

func newGroupSet(saved *commercial.Inputs) *groupSet {
	return &groupSet{
		saved: saved, byKey: map[groupKey]*Group{}, tariffs: map[string]*tariff.Tariff{},
		prices: map[int]commercial.PriceBook{},
	}
}

func (s *groupSet) getGroup(site *Site) (*Group, error) {
	terms := s.saved.GetTerms(site.Index)
	key := groupKey{terms.Tariff, terms.TimeZone, site.GetPriceScope()}
	if s.byKey[key] == nil {
		location, err := time.LoadLocation(terms.TimeZone)
		if err == nil && terms.Tariff != "" && s.tariffs[terms.Tariff] == nil {
			s.tariffs[terms.Tariff], err = tariff.ParseSaved(s.saved.Tariffs[s.saved.FindTariff(terms.Tariff)].Source)
		}
		if err != nil {
			return nil, fmt.Errorf("terms of site %q: %w", site.ID, err)
		}
		if s.prices[key.priceScope] == nil {
			s.prices[key.priceScope] = s.saved.GetPrices(key.priceScope)
		}
		s.byKey[key] = &Group{Tariff: s.tariffs[terms.Tariff], Location: location, prices: s.prices[key.priceScope]}
	}
	return s.byKey[key], nil
}

func (i *Inputs) groupSites() (groups []*Group, _ error) {
	set := newGroupSet(&i.Saved)
	for position := range i.Sites {
		group, err := set.getGroup(&i.Sites[position])
		if err != nil {
			return nil, err
		}
		if group.positions = append(group.positions, position); len(group.positions) == 1 {
			groups = append(groups, group)
		}
	}
	return groups, nil
}

// BuildCalendar returns the group's rates and prices for each step of the period.
func (g *Group) BuildCalendar(from, to time.Time, step time.Duration) planner.Calendar {
	slotCount := max(int((to.Sub(from)+step-1)/step), 0)
	return planner.NewCalendar(g.Tariff, from.In(g.Location), step, slotCount, func(start time.Time) (float64, bool) {
		return getPricePerKWh(start, step, g.prices)
	})
}

// ComputeWorkerCount returns a quarter of the cores, which leaves the others to orders.
func ComputeWorkerCount() int { return max(parallel.CountCores()/4, 1) }

// ProcessGroups calls prepare for each group, and the result concurrently for parts of the group's sites.
func (i *Inputs) ProcessGroups(prepare func(*Group) (process func(positions []int) error)) error {
	groups, err := i.groupSites()
	if err != nil {
		return err
	}
	var tasks errgroup.Group
	tasks.SetLimit(ComputeWorkerCount())
	for _, sites := range groups {
		process := prepare(sites)
		for positions := range slices.Chunk(sites.positions, SitesPerTask) {
			tasks.Go(func() error { return process(positions) })
		}
	}
	return tasks.Wait()
}

// convertUsage returns an interval's mean powers. Time without readings has neither load nor battery power.
func (s *Site) convertUsage(usage telemetry.IntervalUsage) (loadKW, batteryKW float64) {
	count := usage.Load.Count
	if count < minCompleteCount {
		count = readingsPerInterval
	}
	batteryKW = convertToKW(usage.GetNet())
	if s.isOverload(batteryKW) {
		batteryKW = 0 // The interval holds the energy of a preceding gap, which would set a false demand peak.
	}
	return usage.Load.Sum.KW() / float64(count), batteryKW
}

func (s *Site) getMaxPowerKW() float64 { return maxOverload * max(s.RatedPower, s.FormerPower).KW() }

func (s *Site) isOverload(batteryKW float64) bool { return math.Abs(batteryKW) > s.getMaxPowerKW() }

// countPasses returns how often calendar time passed an interval, which exceeds 1 after a step back.
func countPasses(usage telemetry.IntervalUsage) float64 {
	return max(float64(usage.Load.Count)/float64(readingsPerInterval), 1)
}

// listUpdatedIntervals takes the power of a register's update in the interval at index. It returns the fewest successive
// intervals that can hold that energy and end there, or else start the list. It returns nil unless they all have
// readings, and the register changes in no other of them.
func (s *Site) listUpdatedIntervals(
	intervals []telemetry.IntervalUsage, index int, updateKW float64,
) []telemetry.IntervalUsage {
	count := math.Ceil(math.Abs(updateKW) / s.getMaxPowerKW())
	if count > float64(len(intervals)) {
		return nil
	}
	first := max(index+1-int(count), 0)
	covered := intervals[first : first+int(count)]
	for offset, usage := range covered {
		hasChange := updateKW > 0 && usage.Discharged != 0 || updateKW < 0 && usage.Charged != 0
		if hasChange && first+offset != index ||
			usage.StartUnixMilli != covered[0].StartUnixMilli+int64(offset)*intervalMilli {
			return nil
		}
	}
	return covered
}

// findSlot returns the index of usage in a calendar of telemetry intervals from start.
func findSlot(start time.Time, usage telemetry.IntervalUsage) int {
	return int((usage.StartUnixMilli - start.UnixMilli()) / telemetry.TotalInterval.Milliseconds())
}

func newTimeRange(from, to time.Time) telemetry.TimeRange {
	return telemetry.TimeRange{FromUnixMilli: from.UnixMilli(), ToUnixMilli: to.UnixMilli()}
}
