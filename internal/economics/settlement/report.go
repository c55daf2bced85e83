package settlement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// maxMeterReadCount bounds the product of a report's sites and the intervals in which it decodes their readings.
const maxMeterReadCount = 200_000

// ErrTooFragmented means that a report by site would exceed maxMeterReadCount.
var ErrTooFragmented = fmt.Errorf(
	"the site count times the number of 5-minute intervals in which the trade starts or stops exceeds %d",
	maxMeterReadCount)

// Query selects a report.
type Query struct {
	// Period is aligned. Trade is empty for all trades, which client.BySite does not permit.
	Period Period
	Trade  string
	By     client.SettlementGrouping
	// Step is the length of a row of client.ByInterval, and a multiple of 5 minutes.
	Step time.Duration
}

// BuildReport settles the trades of query.
func (s *Service) BuildReport(ctx context.Context, inputs *Inputs, query Query) (client.SettlementReport, error) {
	report := client.SettlementReport{
		From: query.Period.Start.Time(), To: query.Period.End.Time(),
		MeteredUntil: min(query.Period.End, inputs.Horizon).Time(),
	}
	lines, err := s.ListLines(ctx, inputs, query.Period)
	if err != nil {
		return report, err
	}
	if query.Trade != "" {
		lines = slices.DeleteFunc(lines, func(line Line) bool { return inputs.formatName(&line.Trade) != query.Trade })
	}
	report.Rows = groupLines(inputs, lines, query)
	for _, row := range report.Rows {
		report.Requested += row.Requested
		report.Metered += row.Metered
		report.Revenue += row.Revenue
	}
	if query.By == client.BySite && len(lines) > 0 {
		report.Sites, err = s.divideAmongSites(ctx, inputs, lines, report.Rows[0].Status)
	}
	return report, err
}

// groupLines returns one row for each trade, or for each trade and step.
func groupLines(inputs *Inputs, lines []Line, query Query) []client.SettlementRow {
	type rowKey struct {
		kind  Kind
		id    uint64
		start fleet.UnixMilli
	}
	buildKey := func(trade *Trade, at fleet.UnixMilli) rowKey {
		if query.By != client.ByInterval {
			return rowKey{trade.Kind, trade.ID, 0}
		}
		return rowKey{trade.Kind, trade.ID, truncateTime(at, fleet.UnixMilli(query.Step.Milliseconds()))}
	}
	rows, indexes := []client.SettlementRow{}, map[rowKey]int{}
	for index := range lines {
		line := &lines[index]
		key := buildKey(&line.Trade, line.getIntervalStart())
		if _, exists := indexes[key]; !exists {
			indexes[key] = len(rows)
			rows = append(rows, newRow(inputs, line))
		}
		addLine(&rows[indexes[key]], line)
	}
	for index := range inputs.Trades {
		trade := &inputs.Trades[index]
		rowIndex, exists := indexes[buildKey(trade, inputs.Horizon)]
		continues := min(trade.getExtent().End, query.Period.End) > inputs.Horizon
		if exists && continues && rows[rowIndex].Status == client.SettlementComplete {
			rows[rowIndex].Status = client.SettlementInProgress
		}
	}
	slices.SortFunc(rows, func(a, b client.SettlementRow) int {
		return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Trade, b.Trade))
	})
	return rows
}

func newRow(inputs *Inputs, first *Line) client.SettlementRow {
	row := client.SettlementRow{
		Trade: inputs.formatName(&first.Trade), Start: first.getExtent().Start.Time(), Status: client.SettlementComplete,
	}
	if first.Scope != dispatch.FleetRegion {
		row.Region = inputs.Regions[first.Scope]
	}
	return row
}

func addLine(row *client.SettlementRow, line *Line) {
	row.Reference, row.End = line.Reference, line.getExtent().End.Time()
	row.Requested += line.Requested
	row.Metered += sumEnergy(line.RegionEnergy)
	row.Displaced += line.Displaced
	row.ContractAmount += line.Amounts.Contract
	row.ImbalanceAmount += line.Amounts.Imbalance
	row.Revenue = row.ContractAmount + row.ImbalanceAmount
	row.LacksPrice = row.LacksPrice || line.Amounts.LacksPrice
	row.MissingSiteCount = max(row.MissingSiteCount, line.MissingSiteCount)
	if !line.isComplete() {
		row.Status = client.SettlementIncomplete
	}
}

// divideAmongSites divides the energy that the lines of one trade have in each region among the region's sites, by
// what each battery metered while the trade applied. Without an overlapping trade the two are equal.
func (s *Service) divideAmongSites(ctx context.Context, inputs *Inputs, lines []Line, status client.SettlementStatus,
) ([]client.SiteSettlement, error) {
	var periods []Period
	regionEnergy, isMetered := map[int]units.WattHours{}, true
	for _, line := range lines {
		for _, period := range line.Applied {
			periods = appendPeriod(periods, period)
		}
		for region, energy := range line.RegionEnergy {
			regionEnergy[region] += energy
		}
		isMetered = isMetered && line.Version != 0
	}
	if status == client.SettlementIncomplete && isMetered {
		status = client.SettlementComplete // Only the sites that lack readings are incomplete.
		if lines[len(lines)-1].getExtent().End == inputs.Horizon {
			status = client.SettlementInProgress
		}
	}
	rows, err := s.meterSites(ctx, inputs, lines[0].Scope, periods, status)
	if err != nil {
		return nil, err
	}
	parts := make([][]units.WattHours, len(inputs.Regions))
	for index, site := range inputs.Sites {
		parts[site.Region] = append(parts[site.Region], rows[index].Battery)
	}
	for region := range parts {
		parts[region] = divideEnergy(regionEnergy[region], parts[region])
	}
	for index, site := range inputs.Sites {
		rows[index].Metered, parts[site.Region] = parts[site.Region][0], parts[site.Region][1:]
	}
	return slices.DeleteFunc(rows, func(row client.SiteSettlement) bool { return row.SiteID == "" }), nil
}

// meterSites returns what each battery metered in periods, by site index. The rows outside scope are zero.
func (s *Service) meterSites(ctx context.Context, inputs *Inputs, scope int, periods []Period,
	status client.SettlementStatus,
) ([]client.SiteSettlement, error) {
	var times []int64
	isRead := map[fleet.UnixMilli]bool{}
	for _, period := range periods {
		times = append(times, int64(period.Start), int64(period.End))
		isRead[period.Start/intervalLength], isRead[period.End/intervalLength] = true, true
	}
	if len(isRead) > 2 && len(isRead)*len(inputs.Sites) > maxMeterReadCount {
		return nil, ErrTooFragmented
	}
	rows := make([]client.SiteSettlement, len(inputs.Sites))
	err := s.readMeters(ctx, inputs.Sites, scope, times, func(siteIndex int, values []telemetry.MeterValue) {
		site, row := inputs.Sites[siteIndex], &rows[siteIndex]
		*row = client.SiteSettlement{SiteID: site.ID, Region: inputs.Regions[site.Region], Status: status}
		for pair := range slices.Chunk(values, 2) {
			row.Battery += pair[1].Net - pair[0].Net
			if !site.isComplete(pair[0], pair[1]) {
				row.Status = client.SettlementIncomplete
			}
		}
	})
	return rows, err
}
