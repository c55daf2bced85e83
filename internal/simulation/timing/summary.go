package timing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxSummaryRowCount limits each list of FormatSummary.
const maxSummaryRowCount = 8

// FormatSummary returns the main figures as lines of text.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	printLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	printRows := func(title string, rows []Row) {
		printLine("%-44s %7s %7s %10s", title, "p50", "p90", fmt.Sprint("slowest ", r.SlowCount))
		for _, row := range rows {
			slowest := "-"
			if row.Slowest != nil {
				slowest = fmt.Sprintf("%.0f", *row.Slowest)
			}
			printLine("  %-42s %7.0f %7.0f %10s", row.Name, row.P50, row.P90, slowest)
		}
	}
	printRows(fmt.Sprintf("Time since each of %d orders (ms)", r.OrderCount), r.Milestones)
	printRows("Duration (ms)", r.Durations)
	printLine("Until 90%% (%%)     user system  queue     gc  fsync  stall | cores: user kernel iowait  steal   idle")
	for _, u := range r.Roles {
		printLine(
			"  %-14s%6.1f %6.1f %6.1f %6.1f %6.1f %6.1f | %11.1f %6.1f %6.1f %6.1f %6.1f",
			u.Name,
			u.User,
			u.System,
			u.RunQueue,
			u.GC,
			u.Sync,
			u.Stalled,
			u.CoreUser,
			u.CoreKernel,
			u.CoreIOWait,
			u.CoreSteal,
			u.CoreIdle,
		)
	}
	if len(r.Causes) > 0 {
		printLine("Orders above %v: %s", slowOrderTime, formatCounts(r.Causes))
	}
	for _, order := range r.SlowOrders[:min(len(r.SlowOrders), maxSummaryRowCount)] {
		printLine("Slow:      %.0f ms at %.1f s: %s; a step of %.0f tolerances, %.1f of them late", order.SettlingMS,
			order.StartS, order.Cause, order.StepMW/order.ToleranceMW, order.LateMW/order.ToleranceMW)
	}
	stalls := slices.SortedStableFunc(slices.Values(r.Stalls), func(x, y Stall) int {
		return cmp.Compare(y.DurationMS, x.DurationMS)
	})
	for _, s := range stalls[:min(len(stalls), maxSummaryRowCount)] {
		printLine("Stall:     %.0f ms at %.1f s of %s on %s, %d processes; CPU %.0f%%, queue %.0f%%, steal %.0f%%",
			s.DurationMS, s.StartS, s.Usage.Name, s.Machine, s.ProcessCount, s.Usage.User+s.Usage.System,
			s.Usage.RunQueue, s.Usage.CoreSteal)
	}
	for _, late := range r.LateRenewals[:min(len(r.LateRenewals), maxSummaryRowCount)] {
		printLine("Renewals:  %d late at %.0f s, up to %.1f s, %d reconnected; on %s; at %s", late.Count, late.EndS,
			late.MaxGapS, late.ReconnectedCount, formatCounts(late.Machines), formatCounts(late.StartNodes))
	}
	return text.String()
}

// formatCounts lists the largest of counts.
func formatCounts(counts map[string]int) string {
	var names []string
	for name := range counts {
		names = append(names, name)
	}
	slices.SortFunc(names, func(x, y string) int { return cmp.Or(counts[y]-counts[x], cmp.Compare(x, y)) })
	names = names[:min(len(names), maxSummaryRowCount)]
	for index, name := range names {
		names[index] = fmt.Sprintf("%s (%d)", name, counts[name])
	}
	return strings.Join(names, ", ")
}
