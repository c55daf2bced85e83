package verify

import "zephra.example/zephra/internal/simulation/history"

// measureUsage computes Report.Center and Report.SiteTrafficMB.
// A sample counts toward the CPU figure as far as it overlaps the load.
func (a *analysis) measureUsage(records []history.Record) {
	if byteCount := a.run.SiteTrafficBytes; byteCount > 0 {
		siteDays := float64(len(a.sites)) * a.run.End.Sub(a.run.Start).Hours() / 24
		a.report.SiteTrafficMB = float64(byteCount) / 1e6 / siteDays * 30
	}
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
