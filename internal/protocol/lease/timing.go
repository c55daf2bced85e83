package lease

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// Duration is the nominal length of a lease.
	Duration = 30 * time.Second
	// RenewalInterval is the period of the rounds that renew leases and resend setpoints.
	RenewalInterval = 5 * time.Second
	// LargeFleetRenewalInterval replaces it above MaxSmallFleetSiteCount, where a stalled node keeps its sites for up to
	// 3 s. Every second Receipt then carries a renewal. See journal/renewal-slack.md.
	LargeFleetRenewalInterval = 2 * ReportInterval
	MaxSmallFleetSiteCount    = 8192
	// ReportInterval is the period of a site's reports and of its control tick.
	ReportInterval = 2 * time.Second
	// ContactDuration is the longest time for which a lease outlasts the newest answered report. A lease whose anchor
	// is up to MaxAnchorLag reports older lasts as long, so its end does not depend on an unacknowledged renewal.
	ContactDuration = Duration - Duration/driftDivisor - (MaxAnchorLag+1)*ReportInterval
	MaxAnchorLag    = 3
	// ExpiryWait is the time after a replica first applies an anchor at which the lease has surely expired (L3).
	ExpiryWait = Duration + Duration/driftDivisor + expiryGuard

	// driftDivisor bounds the rate difference of any two monotonic clocks to 1%.
	driftDivisor = 100
	expiryGuard  = 5 * time.Second
)

// ComputeEnd returns the end of a lease, on the site's clock, whose anchor was sent at anchorSentAt (L2).
func ComputeEnd(anchorSentAt units.Instant, duration time.Duration) units.Instant {
	return anchorSentAt.Add(duration - duration/driftDivisor - ReportInterval)
}

// Echo relates two monotonic clocks through one message. The receiver of the message returns the Echo
// to its sender, which can then bound the age of the receiver's data without a wall clock (T4).
type Echo struct {
	// Stamp is the sender's clock before it sent the message.
	Stamp units.Instant
	// ReceivedAt is the receiver's clock after the message arrived.
	ReceivedAt units.Instant
}

// ComputeEarliest returns a lower bound, on the clock of Stamp, for remote, an instant on the clock of ReceivedAt.
func (e Echo) ComputeEarliest(remote units.Instant) units.Instant {
	elapsed := remote.Sub(e.ReceivedAt)
	return e.Stamp.Add(elapsed - BoundDrift(elapsed))
}

// BoundDrift returns the largest difference between two monotonic clocks' measurements of elapsed.
func BoundDrift(elapsed time.Duration) time.Duration { return elapsed.Abs() / driftDivisor }
