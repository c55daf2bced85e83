package backtest

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// Options are the settings of a backtest that apply to all its sites.
type Options struct {
	Policy escrow.Policy
	// HasForesight gives the planner the actual load instead of its forecast.
	HasForesight bool
	// ReportProgress is called after each replay, from several goroutines.
	ReportProgress func()
}

// CountReplays returns the number of calls to ReportProgress.
func (o Options) CountReplays(siteCount int) int {
	if total, _ := o.Policy.GetRequirement(); total > 0 {
		return 2 * siteCount
	}
	return siteCount
}

// Result is an Outcome under the fleet reserve, and the cost of that reserve.
type Result struct {
	Outcome
	ShareKWh float64 `json:"share_kwh"`
	// StandbyCost is the NetSaving without the share, less that with it.
	StandbyCost float64 `json:"standby_cost"`
}

// SiteResult is one site's part of a Report.
type SiteResult struct {
	ID string `json:"id"`
	Result
}

// Report is the sum over all sites, and each site's part.
type Report struct {
	Result
	Sites []SiteResult `json:"sites"`
	Notes []string     `json:"notes"`
}

// Run replays each site without a share. The allocator then places the fleet reserve once, by the sites' mean
// reserve costs, and each site with a share is replayed again. Each site has passed Validate.
func Run(ctx context.Context, sites []Site, options Options) (Report, error) {
	candidates, requirement := describeFleet(sites, options.Policy)
	var shareCapacity units.WattHours
	for _, candidate := range candidates {
		shareCapacity += candidate.Limit
	}
	target := options.Policy.Commitment + options.Policy.Contingency.Energy
	if err := escrow.ValidateTarget(target, shareCapacity); err != nil {
		return Report{}, err
	}

	report := Report{Sites: make([]SiteResult, len(sites)), Notes: []string{}}
	err := replaySites(ctx, len(sites), options, func(index int) {
		site := &sites[index]
		outcome := site.replay(site.Floors.Base(), options.HasForesight)
		report.Sites[index] = SiteResult{ID: site.ID, Result: Result{Outcome: outcome}}
		candidates[index].Cost = allocator.ClassifyCost(outcome.reserveCostPerKWhDay)
	})
	if err == nil && requirement.Total > 0 {
		shares := allocator.ComputeGoals(candidates, requirement)
		if shortfall := computeShortfall(candidates, shares, options.Policy, requirement.RegionCount); shortfall > 0 {
			report.Notes = append(
				report.Notes,
				fmt.Sprintf("the contingency is not met: %.3f MWh are missing", shortfall.MWh()),
			)
		}
		err = replaySites(ctx, len(sites), options, func(index int) {
			if floors := sites[index].Floors; shares[index] > 0 {
				floors.Share, floors.Accounting = shares[index], options.Policy.Accounting
				result := &report.Sites[index].Result
				outcome := sites[index].replay(floors.Total(), options.HasForesight)
				*result = Result{
					Outcome:     outcome,
					ShareKWh:    floors.Share.KWh(),
					StandbyCost: result.NetSaving - outcome.NetSaving,
				}
			}
		})
	}
	for index := range report.Sites {
		totals := report.ListAmounts()
		for position, amount := range report.Sites[index].ListAmounts() {
			*totals[position] += *amount
		}
	}
	return report, err
}

// ListAmounts returns a pointer to each exported number.
func (r *Result) ListAmounts() []*float64 {
	before, after := &r.BillWithoutBattery, &r.BillWithBattery
	return []*float64{
		&before.Energy, &before.Demand, &before.Fixed, &before.Minimum, &before.Total,
		&after.Energy, &after.Demand, &after.Fixed, &after.Minimum, &after.Total,
		&r.TradingRevenue, &r.WearCost, &r.NetSaving, &r.DischargedKWh, &r.SoldKWh, &r.ShareKWh, &r.StandbyCost,
	}
}

func describeFleet(sites []Site, policy escrow.Policy) ([]allocator.Site, allocator.Requirement) {
	candidates, regionIndexes := make([]allocator.Site, len(sites)), map[string]int{}
	for index, site := range sites {
		if _, exists := regionIndexes[site.Region]; !exists {
			regionIndexes[site.Region] = len(regionIndexes)
		}
		limit := site.Capacity - policy.Accounting.GetShareOffset(site.Floors.Base())
		candidates[index] = allocator.Site{
			Region: regionIndexes[site.Region], State: allocator.Active, CanIncrease: true, Weight: 1,
			Limit: limit, Present: limit, Overlap: policy.Accounting.GetOverlap(site.Floors.Base()),
		}
	}
	requirement := allocator.Requirement{RegionCount: len(regionIndexes), Commitment: policy.Commitment}
	requirement.Total, requirement.OutsideRegion = policy.GetRequirement()
	return candidates, requirement
}

func computeShortfall(
	candidates []allocator.Site,
	shares []units.WattHours,
	policy escrow.Policy,
	regionCount int,
) units.WattHours {
	ledger := escrow.Ledger{Policy: policy, RegionConfirmed: make([]units.WattHours, regionCount)}
	for index, share := range shares {
		ledger.Confirmed += share
		ledger.RegionConfirmed[candidates[index].Region] += share
	}
	return ledger.GetRequirementShortfall()
}

func replaySites(ctx context.Context, siteCount int, options Options, replay func(index int)) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range siteCount {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			replay(index)
			options.ReportProgress()
			return nil
		})
	}
	return group.Wait()
}
