package session

import (
	"zephra.example/zephra/internal/platform/latency"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// pendingDelivery is the oldest envelope that a site has yet to acknowledge. sentAt is 0 without one.
type pendingDelivery struct {
	version lease.Version
	sentAt  units.Instant
}

func (d *pendingDelivery) recordEnvelope(version lease.Version, now units.Instant) {
	if d.sentAt == 0 {
		*d = pendingDelivery{version, now}
	}
}

func (d *pendingDelivery) recordStatus(version lease.Version, now units.Instant, meter *latency.Meter) {
	if d.sentAt != 0 && !version.Before(d.version) {
		meter.RecordDuration(now.Sub(d.sentAt))
		d.sentAt = 0
	}
}

// GetDeliveryTotal returns the times from the sending of an envelope until its acknowledgement.
func (t *Table) GetDeliveryTotal() latency.Total { return t.deliveries.GetTotal() }
