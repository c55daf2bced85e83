package verify

import "zephra.example/zephra/internal/history"

// CenterUsage describes the center's processes. Its rates and MeanRSSMB are means under load.
type CenterUsage struct {
	CPUCores float64 `json:"cpu_cores"`
	// MaxRSSMB and DiskMB are those of the largest process and the largest data directory.
	MaxRSSMB float64 `json:"max_rss_mb"`
	DiskMB   float64 `json:"disk_mb"`
	// MeanRSSMB sums all nodes. PeakRSSMB sums the peak of each node, whenever that was.
	MeanRSSMB float64 `json:"mean_total_rss_mb"`
	PeakRSSMB float64 `json:"peak_total_rss_mb"`
	// SiteCPUMicroseconds, SitePeakRSSKiB and SitePackets divide the center's use by the number of sites.
	SiteCPUMicroseconds float64 `json:"cpu_us_per_site_second"`
	SitePeakRSSKiB      float64 `json:"peak_rss_kib_per_site"`
	SitePackets         float64 `json:"packets_per_site_second"`
	// VoterCPUCores and VoterPeakRSSMB are the voters' parts of CPUCores and PeakRSSMB.
	VoterCPUCores  float64 `json:"voter_cpu_cores"`
	VoterPeakRSSMB float64 `json:"voter_peak_total_rss_mb"`
	// VoterReceivedMB has one element for each voter.
	VoterReceivedMB []float64 `json:"voter_received_mb_per_second"`
}

// measureUsage computes Report.SiteTrafficMB and each CenterUsage. It requires Report.Windows.
func (a *analysis) measureUsage(records []history.Record) {
	if byteCount := a.run.SiteTrafficBytes; byteCount > 0 {
		siteDays := float64(len(a.sites)) * a.run.End.Sub(a.run.Start).Hours() / 24
		a.report.SiteTrafficMB = float64(byteCount) / 1e6 / siteDays * 30
	}
	a.report.Center = a.summarizeUsage(records, interval{0, endOfTime})
	for index, event := range a.events {
		a.report.Windows[index].Center = a.summarizeUsage(records, getReportWindow(event))
	}
}

// summarizeUsage takes the peaks up to the end of window. A sample counts toward a mean as far as it overlaps both
// window and the load.
func (a *analysis) summarizeUsage(records []history.Record, window interval) CenterUsage {
	center := CenterUsage{VoterReceivedMB: make([]float64, a.run.ReplicaCount)}
	load := interval{max(window.start, a.run.Start), min(window.end, a.run.End)}
	siteCount, peakBytesByNode := float64(max(a.report.SiteCount, 1)), map[int]uint64{}
	for _, record := range records {
		usage := record.Usage
		if usage.Since > window.end {
			continue
		}
		if overlap := min(record.Time, load.end) - max(usage.Since, load.start); overlap > 0 {
			weight, seconds := float64(overlap)/float64(load.end-load.start), record.Time.Sub(usage.Since).Seconds()
			center.CPUCores += weight * usage.CPUTime.Seconds() / seconds
			center.MeanRSSMB += weight * float64(usage.RSSBytes) / 1e6
			center.SitePackets += weight * float64(usage.PacketCount) / seconds / siteCount
			if usage.NodeID >= 1 && usage.NodeID <= a.run.ReplicaCount {
				center.VoterCPUCores += weight * usage.CPUTime.Seconds() / seconds
				center.VoterReceivedMB[usage.NodeID-1] += weight * float64(usage.ReceivedBytes) / 1e6 / seconds
			}
		}
		if usage.NodeID != 0 {
			peakBytesByNode[usage.NodeID] = max(peakBytesByNode[usage.NodeID], usage.MaxRSSBytes)
		}
		center.MaxRSSMB = max(center.MaxRSSMB, float64(usage.MaxRSSBytes)/1e6)
		center.DiskMB = max(center.DiskMB, float64(usage.DiskBytes)/1e6)
	}
	var peakBytes, voterBytes uint64
	for nodeID, nodeBytes := range peakBytesByNode {
		peakBytes += nodeBytes
		if nodeID <= a.run.ReplicaCount {
			voterBytes += nodeBytes
		}
	}
	center.VoterPeakRSSMB = float64(voterBytes) / 1e6
	center.PeakRSSMB, center.SitePeakRSSKiB = float64(peakBytes)/1e6, float64(peakBytes)/1024/siteCount
	center.SiteCPUMicroseconds = center.CPUCores * 1e6 / siteCount
	return center
}
