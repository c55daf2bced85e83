// Package lease defines the envelope that the center grants to a site, and the floor and timing
// rules that both sides apply to it. It performs no I/O and reads no clock.
package lease

import (
	"cmp"
	"fmt"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// ClusterID is the random identifier that a cluster receives when it is formed.
type ClusterID uint64

// BootID is the random, nonzero identifier of one run of a site controller.
type BootID uint64

// FirstEpoch is the recovery epoch of a cluster that has never been recovered.
const FirstEpoch = 1

// Version orders envelopes (L1). The zero Version precedes every envelope.
type Version struct {
	// Epoch increases with each forced recovery.
	Epoch uint64
	// Index is the control log index of the entry that produced the envelope.
	Index uint64
}

// Compare returns -1, 0 or 1 as v is older than, equal to or newer than other.
func (v Version) Compare(other Version) int {
	if v.Epoch != other.Epoch {
		return cmp.Compare(v.Epoch, other.Epoch)
	}
	return cmp.Compare(v.Index, other.Index)
}

// Before reports whether v is older than other.
func (v Version) Before(other Version) bool { return v.Compare(other) < 0 }

func (v Version) String() string { return fmt.Sprintf("%d.%d", v.Epoch, v.Index) }

// Anchor names the live report from whose send time a lease is measured (L2).
type Anchor struct {
	BootID BootID
	// Sequence is the sequence number of the reading in that report.
	Sequence uint64
}

// PowerRange is a closed interval of battery power.
type PowerRange struct {
	Min, Max units.Watts
}

// Clamp returns the value in the range that is nearest to power.
func (r PowerRange) Clamp(power units.Watts) units.Watts { return min(max(power, r.Min), r.Max) }

// ClampRange clamps both ends of other.
func (r PowerRange) ClampRange(other PowerRange) PowerRange {
	return PowerRange{Min: r.Clamp(other.Min), Max: r.Clamp(other.Max)}
}

// Extend returns the smallest range that contains r and power.
func (r PowerRange) Extend(power units.Watts) PowerRange {
	return PowerRange{Min: min(r.Min, power), Max: max(r.Max, power)}
}

// Add returns the range of the sums of a power in r and one in other.
func (r PowerRange) Add(other PowerRange) PowerRange {
	return PowerRange{Min: r.Min + other.Min, Max: r.Max + other.Max}
}

// Join returns the smallest range that contains r and other.
func (r PowerRange) Join(other PowerRange) PowerRange { return r.Extend(other.Min).Extend(other.Max) }

// Lapse names the setpoints that replace those of its envelope, Timeout after the site has applied that envelope (D2).
// It limits the error of a large step whose acknowledgement is lost. See journal/step-lapses.md.
type Lapse struct {
	Timeout time.Duration
	// Step is the version that made the step. A confirmation of that version, or of a later one, cancels the lapse.
	// If Step is zero, the site asks for none, and Timeout starts anew whenever the envelope arrives again.
	Step Version
	// Setpoints have the same origin as those of the envelope.
	Setpoints Timetable
}

// IsConfirmable reports whether the site asks its node to cancel the lapse.
func (l *Lapse) IsConfirmable() bool { return l.Step != Version{} }

// NeedsProlongation reports whether the site's node must repeat the envelope to postpone the lapse.
func (l *Lapse) NeedsProlongation() bool { return l.Timeout > 0 && !l.IsConfirmable() }

// Envelope is a site's whole granted state, never a delta.
type Envelope struct {
	ClusterID ClusterID
	Version   Version
	Anchor    Anchor
	// Duration is the nominal lease length. ComputeEnd subtracts the safety margins.
	Duration time.Duration
	// Floors hold during the lease and in fallback (L5).
	Floors Floors
	// Power bounds the battery's power during the lease.
	Power PowerRange
	// Setpoint is the requested battery power until the first of Changes, whose origin is the send time of Anchor.
	// The site follows them without contact until the lease ends (D2).
	Setpoint units.Watts
	Changes  PowerChanges
	// Lapse is zero if the setpoints are final.
	Lapse Lapse
	// FallbackPower bounds the battery's power after the lease ends.
	FallbackPower PowerRange
	// Offline replaces the fallback wherever its setpoint is not zero. FallbackPower and Floors still hold (F1).
	Offline OfflineTimetable
	// Allowance is nil for a site without a limit.
	Allowance *Allowance
	// Meter bounds the power through the grid connection.
	Meter MeterLimits
	// IsIslandLossSaved states that the log holds a status, no older than Anchor, in which the site is islanded and
	// holds no share. The ledger then counts nothing for that island (S4).
	IsIslandLossSaved bool
}

// GetTimetable returns the setpoints, with their origin at the send time of Anchor.
func (e *Envelope) GetTimetable() Timetable {
	return Timetable{Initial: e.Setpoint, Changes: e.Changes}
}
