package reporting

import (
	"context"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// AddSiteGaps marks the energy of gaps in history, which holds the stored totals of site in period, and adds the energy
// across restarts.
func (s *Service) AddSiteGaps(
	ctx context.Context, history *client.EnergyHistory, site units.SiteIndex, period telemetry.TimeRange,
) error {
	readUsage, err := s.telemetry.OpenUsageReader(ctx)
	if err != nil {
		return err
	}
	usage, err := readUsage(site, period, nil)
	if err != nil {
		return err
	}
	for index := range history.Intervals {
		interval := &history.Intervals[index]
		if position, exists := telemetry.FindUsage(usage, interval.Start.UnixMilli()); exists {
			interval.Gap = client.Energy(usage[position].StoredGap)
		}
	}
	s.visitRestartEnergy(site, func(start int64, energy client.Energy) {
		addEnergy(history.Lifetime, energy)
		addEnergy(&history.AcrossRestarts, energy)
		if _, exists := telemetry.FindUsage(usage, start); exists {
			interval := getOrInsertInterval(history, start)
			addEnergy(&interval.Energy, energy)
			addEnergy(&interval.Gap, energy)
		}
	})
	return nil
}

// AddFleetRestarts adds the energy across the restarts of all sites to history, which holds the fleet's stored totals
// in period.
func (s *Service) AddFleetRestarts(history *client.EnergyHistory, period telemetry.TimeRange) {
	var siteCount int
	s.backend.ReadApplied(func(view *round.View) { siteCount = len(view.State.Sites) })
	for site := range units.SiteIndex(siteCount) {
		s.visitRestartEnergy(site, func(start int64, energy client.Energy) {
			if period.FromUnixMilli <= start && start < period.ToUnixMilli {
				addEnergy(&getOrInsertInterval(history, start).Energy, energy)
				addEnergy(&history.AcrossRestarts, energy)
			}
		})
	}
}

// ListCopiedSites returns the ascending sites that the fleet's sums must omit. See telemetry.Service.ListCopiedSites.
func (s *Service) ListCopiedSites() []units.SiteIndex {
	var lostSites []units.SiteIndex
	s.backend.ReadApplied(func(view *round.View) { lostSites = view.State.ListPlaceholderSites() })
	return s.telemetry.ListCopiedSites(lostSites)
}

// SubtractTotals removes totals from history.
func SubtractTotals(history *client.EnergyHistory, totals []telemetry.IntervalTotal) {
	for _, total := range totals {
		negated := client.Energy{Charged: -total.Charged, Discharged: -total.Discharged}
		addEnergy(&getOrInsertInterval(history, total.StartUnixMilli).Energy, negated)
	}
}

// visitRestartEnergy calls visit with the start of the interval and the energy of each restart of site that has any.
func (s *Service) visitRestartEnergy(site units.SiteIndex, visit func(start int64, energy client.Energy)) {
	gaps := s.telemetry.ListEpochGaps(site)
	if len(gaps) == 0 {
		return
	}
	var battery telemetry.Battery
	s.backend.ReadApplied(func(view *round.View) {
		saved := &view.State.Sites[site]
		battery = telemetry.Battery{
			Capacity: view.GetCapacity(site),
			MaxPower: max(saved.RatedPower, saved.FormerPower),
			IsShared: saved.HasSharedInverter,
		}
	})
	for _, gap := range gaps {
		if energy, _ := gap.EstimateEnergy(battery); energy != (telemetry.Energy{}) {
			visit(gap.GetInterval(), client.Energy(energy))
		}
	}
}

func addEnergy(sum *client.Energy, energy client.Energy) {
	sum.Charged, sum.Discharged = sum.Charged+energy.Charged, sum.Discharged+energy.Discharged
}

func getOrInsertInterval(history *client.EnergyHistory, startUnixMilli int64) *client.EnergyInterval {
	start := presenter.ConvertUnixMilli(startUnixMilli)
	index, exists := slices.BinarySearchFunc(history.Intervals, start,
		func(interval client.EnergyInterval, start time.Time) int { return interval.Start.Compare(start) })
	if !exists {
		history.Intervals = slices.Insert(history.Intervals, index, client.EnergyInterval{Start: start})
	}
	return &history.Intervals[index]
}
