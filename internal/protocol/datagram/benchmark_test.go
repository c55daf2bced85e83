package datagram

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// BenchmarkGrantAndStatus times the coding and the encryption of one order at both ends of a channel.
func BenchmarkGrantAndStatus(b *testing.B) {
	node, site := NewChannel(&Secret{}, 50_000, false, time.Second), NewChannel(&Secret{}, 50_000, true, time.Second)
	node.isUp, site.isUp = true, true
	now, byteCount := units.Instant(time.Hour), 0
	var frame []byte
	var coder wire.Coder
	reusable := []wire.Message{new(wire.Grant), new(wire.Status)}
	b.ReportAllocs()
	transferMessage := func(sender, receiver *Channel, message wire.Message) {
		frame = coder.AppendFrame(frame[:0], message)
		sender.Queue(frame)
		packet, _ := sender.Flush(now, false)
		byteCount += len(packet)
		arrival, err := receiver.Receive(now, packet, reusable...)
		if len(arrival.Messages) != 1 {
			b.Fatalf("received %d messages, expected 1; error: %v", len(arrival.Messages), err)
		}
	}
	anchor, power := lease.Anchor{BootID: 1 << 63, Sequence: 1000}, lease.PowerRange{Min: -200_000, Max: 200_000}
	grant := &wire.Grant{Envelope: lease.Envelope{
		ClusterID: 1 << 63, Anchor: anchor, Duration: lease.Duration, Power: power, FallbackPower: power,
		Floors: lease.Floors{MakerMinimum: 30_000, ClientReserve: 120_000, Share: 200_000},
	}}
	status := &wire.Status{
		Anchor: anchor, ProbeToken: 1 << 62, LeaseEnd: now, Mode: wire.ModeLeased, Held: 320_000, RestLevel: 321_000,
		SiteUnixMilli: 1 << 41, Charge: 500_000, Available: power, Capacity: 600_000, RatedPower: 200_000,
	}
	for b.Loop() {
		now = now.Add(time.Second)
		envelope := &grant.Envelope
		envelope.Version.Index++
		grant.Stamp, envelope.Setpoint = now, 150_000-envelope.Setpoint/2-units.Watts(envelope.Version.Index%2*90_000)
		transferMessage(node, site, grant)
		status.Sequence++
		status.Echo, status.SampledAt, status.Version = lease.Echo{Stamp: now, ReceivedAt: now}, now, envelope.Version
		status.Setpoint, status.Power = envelope.Setpoint, envelope.Setpoint
		status.Statement.Power.Initial = envelope.Setpoint
		transferMessage(site, node, status)
	}
	b.ReportMetric(float64(byteCount)/float64(b.N), "packet-bytes/op")
}
