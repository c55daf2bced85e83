package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// routinePowerDivisor is the ratio of the width of a site's available range to a routine change of a power.
	routinePowerDivisor = 200
	// maxRoutineRoundTripChange is below the margin from which dispatch takes a site to be slow.
	maxRoutineRoundTripChange = 100 * time.Millisecond
	// maxRoutineContactAge leaves a site reachable until its next report is overdue.
	maxRoutineContactAge = Timeout - lease.ReportInterval - time.Second
)

// IsRoutineChange reports whether a change of a power is noise at the site of status.
func IsRoutineChange(status *wire.Status, change units.Watts) bool {
	return change.Abs()*routinePowerDivisor <= status.Available.Max-status.Available.Min
}

// isRoutineAfter reports whether r only continues previous: the site is in steady contact, and nothing but its charge,
// its lease and noise has changed.
func (r *StatusRecord) isRoutineAfter(previous *StatusRecord) bool {
	isSteady := func(record *StatusRecord) bool {
		return !record.Disconnected && !record.IsOverdue && record.IsReachable(r.ReceivedAt) &&
			record.ReceivedAt.Sub(record.ContactAt) < maxRoutineContactAge && !record.Status.Statement.IsInDoubt
	}
	status, before := &r.Status, &previous.Status
	isNear := func(a, b units.Watts) bool { return IsRoutineChange(status, a-b) }
	hasSameLink := r.Node == previous.Node && status.Anchor.BootID == before.Anchor.BootID &&
		(r.GetRoundTrip()-previous.GetRoundTrip()).Abs() <= maxRoutineRoundTripChange
	isAtMostRenewed := status.Mode == wire.ModeLeased && before.Mode == wire.ModeLeased &&
		(status.Version == before.Version || status.LeaseSequence != before.LeaseSequence)
	hasSameEnvelope := status.Held == before.Held && status.RestLevel == before.RestLevel &&
		status.Setpoint == before.Setpoint && status.HasAllowance == before.HasAllowance &&
		status.KeepsAllowance == before.KeepsAllowance && status.KeepsFloors == before.KeepsFloors &&
		status.KeptShareOffset == before.KeptShareOffset
	hasSameState := status.Limit == before.Limit && status.Flags == before.Flags && status.Faults == before.Faults
	hasSameRatings := status.Capacity == before.Capacity && status.RatedPower == before.RatedPower &&
		status.Derating == before.Derating && status.ChargeDerating == before.ChargeDerating
	hasNearPowers := isNear(status.Power, before.Power) && isNear(status.Available.Min, before.Available.Min) &&
		isNear(status.Available.Max, before.Available.Max)
	return isSteady(r) && isSteady(previous) && hasSameLink && isAtMostRenewed && hasSameEnvelope && hasSameState &&
		hasSameRatings && hasNearPowers
}
