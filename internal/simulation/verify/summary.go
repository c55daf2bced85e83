package verify

import (
	"io"
	"slices"
	"text/template"
)

var summaryTemplate = template.Must(template.New("summary").Parse(`
{{- define "latency"}}{{printf "%9d %9.1f %9.1f %9.1f" .Count .P50 .P99 .Max}}{{end -}}
{{.Name}} (seed {{.Seed}}): {{.SiteCount}} {{if .Synthetic}}SYNTHETIC {{end}}sites in {{.SiteProcessCount}} processes
{{- if .Synthetic}}
They have no TLS, sockets or disks, and only their sums are checked. Their CPU and memory count as the gateways'.
{{- end}}

Latency (ms)       count       p50       p99       max
settling       {{template "latency" .Tracking.Settling}}
{{if .Windows}}without a fault{{template "latency" .Tracking.FaultFreeSettling}}
{{end -}}
known changes  {{template "latency" .Tracking.KnownSettling}}
delivery       {{template "latency" .Delivery}}
{{with .Synthetic}}lag of sites   {{template "latency" .Lag}}{{else}}apply          {{template "latency" .Apply}}
changed sites  {{template "latency" .ChangedApply}}{{end}}
reserve change {{template "latency" .ReserveChange}}
read           {{template "latency" .Read}}
{{- with .LimitUse}}
limit used     {{template "latency" .}}
{{- end}}
{{- range .StopLatencies}}
stop           {{template "latency" .}}
{{- end}}

{{with .Timing}}{{.FormatSummary}}
{{end -}}
{{with .Tracking -}}
Tracking:  {{printf "off target for %.1f s, at most %.2f s at a time" .OffTargetS .LongestOffTargetS -}}
           {{printf "; infeasible for %.1f s; %d excused intervals" .InfeasibleS (len .Excused)}}
Error:     {{printf "%.4f of the target's energy; overshoot of at most %.3f MW" .ErrorEnergyFraction .WorstOvershootMW}}
{{end -}}
{{range .Awards -}}
Award:     {{printf "%s has a precision of %.4f, and its report says %.4f" .Name .Precision .ReportedPrecision}}
{{- printf " (%.4f to %.4f)" .ReportedLow .ReportedHigh}}
{{end -}}
{{range .ListFaultWindows -}}
Event:     {{printf "%s at %.0f s: " .Action .StartS}}
           {{- with .Tracking}}{{printf "worst of %d orders %.0f ms; off target for at most %.2f s" .Settling.Count .Settling.Max .LongestOffTargetS}}{{end}}
{{end -}}
Orders:    {{.InfeasibleOrderCount}} infeasible, {{.UndeliveredOrderCount}} undelivered
Changes:   {{.Requests.Saved}} saved, {{.Requests.Refused}} refused, {{.Requests.Unknown}} unknown; {{.Requests.FalseSplits}} false splits; {{.Requests.FailedReads}} failed reads
Reserve:   {{printf "at least %.3f MWh enforced and %.3f MWh leased" .MinEnforcedReserveMWh .MinLeasedReserveMWh}}
{{if not .Synthetic -}}
Sites:     {{printf "at least %.1f Wh above the floor, fallback within %.1f s" .MinFloorMarginWh .MaxFallbackDelayS}}
Readings:  {{.Readings.Produced}} produced, {{.Readings.Lost}} lost, {{.Readings.Duplicated}} duplicated
{{end -}}
{{with .Clocks}}{{if gt .Count 1 -}}
Clocks:    {{printf "%d, within %.1f ms" .Count .MaxErrorMS}}
{{- if not $.Synthetic}}{{printf "; %.3f MWh proven, %d undecided intervals" .MinProvenReserveMWh .UndecidedCount}}{{end}}
{{end}}{{end -}}
Center:    {{printf "%.2f cores, at most %.0f MB in one process" .Center.CPUCores .Center.MaxRSSMB}}
{{with .Center -}}
Per site:  {{printf "%.1f us of CPU a second, %.1f KiB at the nodes' peaks" .SiteCPUMicroseconds .SitePeakRSSKiB}}
Voters:    {{printf "%.2f cores, %.0f MB at their peaks" .VoterCPUCores .VoterPeakRSSMB}}
{{if .SitePackets -}}
Network:   {{printf "%.2f packets for each site and second; %.2f MB/s into the voters" .SitePackets .VoterReceivedMB}}
{{end}}{{end -}}
{{if .Reconnect.LeaseMS}}Reconnect: {{printf "leases within %.0f ms" .Reconnect.LeaseMS}}
{{- if not .Synthetic}}{{printf ", backlogs within %.0f ms" .Reconnect.BacklogMS}}{{end}}
{{end}}{{if .RebalanceMS}}Rebalance: {{printf "%d shares changed, the last after %.0f ms" .RebalancedSiteCount .RebalanceMS}}
{{end}}{{if .SiteTrafficMB}}Traffic:   {{printf "%.0f MB for each site in 30 days" .SiteTrafficMB}}
{{end}}Checked:  {{range $promise, $count := .Checked}} {{$promise}}={{$count}}{{end}}

{{with .Starvation}}Starved site machines: {{.}}
{{end -}}
{{with .SocketFailures}}Sockets:   {{.}}
{{end -}}
{{if .IsInvalid -}}
INVALID: the run has no verdict
{{else if .Violations -}}
FAIL: violations:{{range $promise, $count := .ViolationCounts}} {{$promise}}={{$count}}{{end}}
{{range $index, $violation := .Violations}}{{if lt $index 20}}  {{printf "%8.3f s  %s: %s" .Time .Promise .Detail}}
{{end}}{{end}}
{{- else -}}
PASS: no violation{{if .Synthetic}} in the sums of synthetic sites{{end}}
{{end}}`))

// WriteSummary writes the main figures and the first 20 violations as text.
func (r *Report) WriteSummary(output io.Writer) error { return summaryTemplate.Execute(output, r) }

// ListFaultWindows returns the first 10 windows of events that set no target.
func (r *Report) ListFaultWindows() []Window {
	windows := slices.DeleteFunc(slices.Clone(r.Windows), func(w Window) bool {
		return slices.Contains(claimActions, w.Action)
	})
	return windows[:min(len(windows), 10)]
}
