package settlement

import (
	"cmp"
	"context"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
)

// Query selects a report.
type Query struct {
	// Period is aligned. Trade is empty for all trades, which client.BySite does not permit.
	Period Period
	Trade  string
	// Scope is the path that contains the selected trades.
	Scope string
	By    client.SettlementGrouping
	// Step is the length of a row of client.ByInterval, and a multiple of 5 minutes.
	Step time.Duration
}

// BuildReport settles the trades of query.
func (s *Service) BuildReport(ctx context.Context, inputs *Inputs, query Query) (client.SettlementReport, error) {
	report := client.SettlementReport{
		From: query.Period.Start.Time(), To: query.Period.End.Time(),
		MeteredUntil: min(query.Period.End, inputs.Horizon).Time(),
	}
	all, err := s.ListLines(ctx, inputs, query.Period)
	if err != nil {
		return report, err
	}
	lines := all
	if query.Trade != "" || query.Scope != "" {
		isOther := func(line Line) bool {
			return query.Trade != "" && inputs.formatName(&line.Trade) != query.Trade ||
				!scopetree.ContainsPath(query.Scope, inputs.getPath(line.Scope))
		}
		lines = slices.DeleteFunc(slices.Clone(all), isOther)
	}
	report.Rows = groupLines(inputs, lines, query)
	for _, row := range report.Rows {
		report.Requested += row.Requested
		report.Metered += row.Metered
		report.Revenue += row.Revenue
	}
	if query.By == client.BySite && len(lines) > 0 {
		report.Sites, err = s.divideAmongSites(ctx, inputs, lines, all, report.Rows[0].Status)
		if slices.ContainsFunc(inputs.Trades, func(trade Trade) bool {
			return trade.isSameTrade(&lines[0].Trade) && inputs.continuesIn(&trade, query.Period)
		}) {
			for index := range report.Sites {
				report.Sites[index].Status = selectWorseStatus(report.Sites[index].Status, client.SettlementInProgress)
			}
		}
	}
	return report, err
}

// continuesIn reports whether trade and period both last beyond the horizon.
func (i *Inputs) continuesIn(trade *Trade, period Period) bool {
	return min(i.getEnd(trade), period.End) > i.Horizon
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
	for index := range rows {
		if row := &rows[index]; row.MeteredLow != nil && row.Uncertainty > 0 {
			row.Uncertainty = max(EnergyRange{*row.MeteredLow, *row.MeteredHigh}.getMaxError(row.Metered), 1)
		}
	}
	for index := range inputs.Trades {
		trade := &inputs.Trades[index]
		rowIndex, exists := indexes[buildKey(trade, inputs.Horizon)]
		if exists && inputs.continuesIn(trade, query.Period) {
			rows[rowIndex].Status = selectWorseStatus(rows[rowIndex].Status, client.SettlementInProgress)
		}
	}
	slices.SortFunc(rows, func(a, b client.SettlementRow) int {
		return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Trade, b.Trade))
	})
	return rows
}

func newRow(inputs *Inputs, first *Line) client.SettlementRow {
	row := client.SettlementRow{
		Trade:        inputs.formatName(&first.Trade),
		Start:        first.getExtent().Start.Time(),
		Status:       client.SettlementComplete,
		MeteredRange: EnergyRange{}.export(),
	}
	row.Region = inputs.getPath(first.Scope)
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
	row.Uncertainty += line.Uncertainty
	if line.Range == nil || row.MeteredLow == nil {
		row.MeteredRange = client.MeteredRange{}
	} else {
		row.MeteredRange = line.Range.add(EnergyRange{*row.MeteredLow, *row.MeteredHigh}).export()
	}
	row.Status = selectWorseStatus(row.Status, line.getStatus())
}

func (r EnergyRange) export() client.MeteredRange {
	return client.MeteredRange{MeteredLow: &r.Low, MeteredHigh: &r.High}
}

func (l *Line) getStatus() client.SettlementStatus {
	return getStatus(!l.isComplete(), l.IsProvisional, l.Uncertainty > 0)
}

func getStatus(isIncomplete, isInProgress, isEstimated bool) client.SettlementStatus {
	return statusOrder[slices.Index([]bool{isIncomplete, isInProgress, isEstimated, true}, true)]
}

// statusOrder has the status that takes precedence first.
var statusOrder = []client.SettlementStatus{
	client.SettlementIncomplete, client.SettlementInProgress, client.SettlementEstimated, client.SettlementComplete,
}

func selectWorseStatus(a, b client.SettlementStatus) client.SettlementStatus {
	return statusOrder[min(slices.Index(statusOrder, a), slices.Index(statusOrder, b))]
}
