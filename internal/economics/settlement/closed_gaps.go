package settlement

import (
	"context"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
)

// ClosedSites keeps the rows by site of a closed month from changing with later readings and sites.
type ClosedSites struct {
	SiteCount int
	// Gaps lists the times of incomplete lines for which a site had yet to send readings at the closing.
	Gaps []AwaitedReadings `json:",omitempty"`
}

// addClosedGaps takes lines in the order of their intervals, and adds the gaps of the incomplete ones to closed.
// A provisional line becomes incomplete.
func (s *Service) addClosedGaps(ctx context.Context, inputs *Inputs, lines []Line, closed *ClosedSites) error {
	var periods []Period
	for index := range lines {
		line := &lines[index]
		if line.IsProvisional {
			line.IsProvisional, line.MissingSiteCount = false, max(line.MissingSiteCount, 1)
		}
		interval := line.getExtent().Align()
		if !line.isComplete() && (len(periods) == 0 || periods[len(periods)-1].End < interval.End) {
			periods = appendPeriod(periods, interval)
		}
	}
	closed.SiteCount = len(inputs.Sites)
	if len(periods) == 0 {
		return nil
	}
	sites := inputs.listPlacements(Period{periods[0].Start, periods[len(periods)-1].End})
	getRequest := newMeterRequest(periods).getForSite
	return s.readMeters(ctx, inputs, sites, dispatch.FleetRegion, getRequest, func(index int, meter siteMeter) {
		for number, m := range meter.measurements {
			if m.quality == qualityAwaited || m.isProvisional {
				closed.Gaps = append(closed.Gaps, AwaitedReadings{sites[index].siteIndex, periods[number]})
			}
		}
	})
}

// restoreClosedSites returns a copy of inputs whose sites have the closedGaps of the closed months in period. If every
// month is closed, it omits the sites that were added afterwards.
func (s *Service) restoreClosedSites(ctx context.Context, inputs *Inputs, period Period) (*Inputs, error) {
	restored, siteCount := *inputs, 0
	restored.Sites = slices.Clone(inputs.Sites)
	for start := period.Start; start < period.End; start = GetMonthPeriod(start.Time()).End {
		sites := ClosedSites{SiteCount: len(inputs.Sites)}
		if closed := inputs.ClosedMonths.Find(start.Time().Format(MonthLayout)); closed != nil {
			monthRecord, err := s.LoadMonthRecord(ctx, closed.MonthClosure)
			if err != nil {
				return nil, err
			}
			if monthRecord.Sites.SiteCount > 0 {
				sites = monthRecord.Sites
			}
		}
		siteCount = max(siteCount, sites.SiteCount)
		for _, gap := range sites.Gaps {
			if gap.Site < len(restored.Sites) {
				restored.Sites[gap.Site].closedGaps = append(restored.Sites[gap.Site].closedGaps, gap.Period)
			}
		}
	}
	restored.Sites = restored.Sites[:min(siteCount, len(restored.Sites))]
	return &restored, nil
}
