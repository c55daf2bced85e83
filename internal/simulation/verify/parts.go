package verify

import "zephra.example/zephra/internal/simulation/parallel"

// checkParts is parallel.MapParts for checks. Each call gets a copy of a with a part of its sites and with its
// own report, which mergeReport then takes.
func checkParts[Result any](a *analysis, check func(part *analysis) Result) (results []Result) {
	type outcome struct {
		report *Report
		result Result
	}
	for _, next := range parallel.MapParts(a.sites, func(sites []*site) outcome {
		part := *a
		part.sites, part.report, part.listedCounts = sites, newReport(a.run, len(sites)), nil
		return outcome{part.report, check(&part)}
	}) {
		a.mergeReport(next.report)
		results = append(results, next.result)
	}
	return results
}

// mergeReport adds the violations, the counts and the figures that the checks of single sites write.
func (a *analysis) mergeReport(part *Report) {
	report := a.report
	for _, violation := range part.Violations {
		part.ViolationCounts[violation.Promise]--
		a.recordViolation(violation)
	}
	for promise, unlistedCount := range part.ViolationCounts {
		report.ViolationCounts[promise] += unlistedCount
	}
	for promise, count := range part.Checked {
		report.Checked[promise] += count
	}
	report.MinFloorMarginWh = min(report.MinFloorMarginWh, part.MinFloorMarginWh)
	report.MaxFallbackDelayS = max(report.MaxFallbackDelayS, part.MaxFallbackDelayS)
	report.EnergyErrorWh = max(report.EnergyErrorWh, part.EnergyErrorWh)
	report.Readings.Produced += part.Readings.Produced
	report.Readings.Stored += part.Readings.Stored
	report.Readings.Lost += part.Readings.Lost
	report.Readings.Duplicated += part.Readings.Duplicated
	report.Readings.Excused += part.Readings.Excused
}
