package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/alarming"
	"zephra.example/zephra/internal/control/round"
)

const (
	metricsPath   = "/metrics"
	healthPath    = "/healthz"
	readinessPath = "/readyz"
	// scrapeTimeout bounds the wait for a quorum. After it a scrape has no fleet metrics.
	scrapeTimeout = 2 * time.Second
)

var droppedChangesMetric = prometheus.NewDesc("zephra_audit_dropped_changes_total",
	"Decided changes that overflowed before they reached the audit log.", nil, nil)

type serverMetrics struct {
	handler           http.Handler
	requestDuration   *prometheus.HistogramVec
	droppedAuditCount prometheus.Counter
}

func newServerMetrics(s *Server, gauges ...prometheus.Collector) serverMetrics {
	registry := prometheus.NewRegistry()
	metrics := serverMetrics{
		handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requestDuration: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "zephra_api_request_duration_seconds", Help: "Duration of API requests, forwarded ones included.",
		}, []string{"method", "code"}),
		droppedAuditCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "zephra_audit_dropped_requests_total",
			Help: "Requests that this node left out of the audit log because of its rate or queue limit.",
		}),
	}
	registry.MustRegister(stateCollector{s}, metrics.requestDuration, metrics.droppedAuditCount,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(gauges...)
	return metrics
}

func newExpiryGauges(settings Config) []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zephra_certificate_expiry_timestamp_seconds", Help: "End of the validity of the node's certificate.",
		}, func() float64 { return float64(settings.GetCertificateExpiry().Unix()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zephra_authority_expiry_timestamp_seconds", Help: "End of the validity of the node's authorities.",
		}, func() float64 { return float64(settings.GetAuthorityExpiry().Unix()) }),
	}
}

func (s *Server) isReady() bool {
	status, _ := s.backend.WatchStatus()
	return status.HasQuorum && status.CaughtUp && s.records.IsCaughtUp()
}

// serveProbe answers healthPath and readinessPath.
func (s *Server) serveProbe(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == readinessPath && !s.isReady() {
		reason := cmp.Or(s.describeWait(s.backend.Progress()), "no quorum, stalled, or not caught up on both logs")
		http.Error(writer, reason, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// stateCollector reads the node and the fleet at each scrape.
type stateCollector struct{ *Server }

// Describe implements prometheus.Collector. It describes nothing, because the set of metrics varies.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	gauges := gaugeWriter(output)
	status, _ := c.backend.WatchStatus()
	gauges.writeFlag("node_ready", "Whether the node has a quorum and has caught up on both logs.", c.isReady(), nil)
	gauges.writeFlag("node_leader", "Whether the node leads the control log.", status.IsLeader, nil)
	gauges.writeValue("control_term", "Raft term of the control log.", float64(status.Term), nil)
	gauges.writeValue(
		"control_applied_index",
		"Last applied index of the control log.",
		float64(c.backend.Progress().AppliedIndex),
		nil,
	)
	if !status.IsLeader { // No other node has the sites' statuses.
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	if c.backend.WaitForRead(ctx) != nil {
		return
	}
	if fleet, err := c.getFleetStatus(ctx, nil); err == nil {
		gauges.writeFleet(fleet)
	}
	var alarms []client.Alarm
	var pendingCount, droppedCount float64
	err := c.backend.ReadFleet(ctx, func(view *round.View) {
		alarms = alarming.ListActive(view)
		pendingCount, droppedCount = float64(len(view.State.Audit.Changes)), float64(view.State.Audit.DroppedCount)
	})
	if err != nil {
		return
	}
	gauges.writeValue(
		"audit_pending_changes",
		"Decided changes that the control state holds for the audit log.",
		pendingCount,
		nil,
	)
	output <- prometheus.MustNewConstMetric(droppedChangesMetric, prometheus.CounterValue, droppedCount)
	for _, kind := range alarming.ListKinds() {
		gauges.writeFlag(
			"alarm_active",
			"Whether the alarm is active.",
			alarming.Contains(alarms, kind.Name),
			prometheus.Labels{"alarm": kind.Name, "severity": kind.Severity},
		)
	}
	for _, alarm := range alarms {
		labels := prometheus.Labels{"alarm": alarm.Name, "alarm_id": fmt.Sprint(alarm.ID), "severity": alarm.Severity}
		gauges.writeFlag("alarm_acknowledged", "Whether the active alarm is acknowledged.",
			alarm.Acknowledgement != nil, labels)
		labels["scope"] = alarm.DescribeScope()
		gauges.writeValue("alarm_info", "What the active alarm affects. alarm_id is 0 until it is saved.", 1, labels)
	}
}

type gaugeWriter chan<- prometheus.Metric

func (w gaugeWriter) writeValue(name, help string, value float64, labels prometheus.Labels) {
	description := prometheus.NewDesc("zephra_"+name, help, nil, labels)
	w <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
}

func (w gaugeWriter) writeFlag(name, help string, isSet bool, labels prometheus.Labels) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeValue(name, help, value, labels)
}

func (w gaugeWriter) writeFleet(fleet client.FleetStatus) {
	w.writeValue("commitment_watthours", "Active commitment to the utility.", float64(fleet.ActiveCommitment), nil)
	for _, region := range fleet.Regions {
		labels := prometheus.Labels{"region": region.Name}
		w.writeValue("sites", "Unretired sites.", float64(region.SiteCount), labels)
		w.writeValue("reachable_sites", "Sites with recent two-way contact.", float64(region.ReachableCount), labels)
		w.writeValue("leased_sites", "Sites with a live lease.", float64(region.LeasedCount), labels)
		w.writeValue(
			"enforced_reserve_watthours",
			"Confirmed shares, sites in fallback included.",
			float64(region.EnforcedReserve),
			labels,
		)
		w.writeValue(
			"leased_reserve_watthours",
			"Confirmed shares under a live lease.",
			float64(region.LeasedReserve),
			labels,
		)
		// A sum without readings is unknown, so it has no sample.
		if region.ReachableCount > region.UnknownChargeCount {
			w.writeValue(
				"tradable_watthours",
				"Charge above the floors at reachable sites.",
				float64(region.Tradable),
				labels,
			)
		}
		if region.Coverage.ReportingCount == 0 {
			continue
		}
		w.writeValue(
			"power_watts",
			"Battery power of reachable sites. Positive is discharge.",
			float64(region.Power),
			labels,
		)
		w.writeValue(
			"reading_staleness_seconds",
			"Upper bound on the age of the oldest reading of a reachable site.",
			float64(region.Coverage.StalenessMS)/1000,
			labels,
		)
	}
	for _, order := range fleet.Orders {
		if order.State == client.OrderActive {
			labels := prometheus.Labels{"region": order.Region}
			w.writeValue(
				"order_requested_watts",
				"Power of the active order. The fleet order has no region.",
				float64(order.Requested),
				labels,
			)
			if order.Delivery.Coverage.ReportingCount > 0 {
				w.writeValue("order_delivered_watts", "Power of the reachable sites in the order's scope.",
					float64(order.Delivery.Delivered), labels)
			}
			w.writeFlag(
				"order_unmet",
				"Whether delivered power is outside the order's tolerance.",
				len(order.Delivery.Reasons) > 0,
				labels,
			)
		}
	}
}
