package verify

import "zephra.example/zephra/internal/simulation/history"

// measureUsage computes Report.Center. A sample counts toward the CPU figure as far as it overlaps the load.
func (a *analysis) measureUsage(records []history.Record) {
	center := &a.report.Center
	for _, record := range records {
		usage := record.Usage
		if overlap := min(record.Time, a.run.End) - max(usage.Since, a.run.Start); overlap > 0 {
			center.CPUCores += float64(usage.CPUTime) / float64(record.Time-usage.Since) * float64(overlap) / float64(a.run.End-a.run.Start)
		}
		center.MaxRSSMB = max(center.MaxRSSMB, float64(usage.MaxRSSBytes)/1e6)
		center.DiskMB = max(center.DiskMB, float64(usage.DiskBytes)/1e6)
	}
}
