package lease

import "time"

// renewalTimeTolerance is the error with which two envelopes can place one change, because each has its own anchor.
const renewalTimeTolerance = 50 * time.Millisecond

// IsRenewalOf reports whether e only extends the lease of previous, for a site that has no lapse pending or begun.
func (e *Envelope) IsRenewalOf(previous *Envelope) bool {
	if e.Anchor.BootID != previous.Anchor.BootID || e.Anchor.Sequence <= previous.Anchor.Sequence {
		return false
	}
	keepsLimits := e.Floors == previous.Floors && e.Power == previous.Power && e.Meter == previous.Meter &&
		e.FallbackPower == previous.FallbackPower && e.Duration == previous.Duration && !e.IsIslandLossSaved
	keepsLimits = keepsLimits && e.Allowance.IsEqual(previous.Allowance) && (e.Allowance == nil || e.Allowance.End == 0)
	// Only a confirmable lapse may remain or end. Any other needs each envelope in time.
	keepsLapse := e.Lapse.Timeout == 0 && previous.Lapse.Timeout == 0 ||
		previous.Lapse.IsConfirmable() && (e.Lapse.Timeout == 0 || e.Lapse.Step == previous.Lapse.Step)
	// An offline timetable ends later with each anchor.
	if !keepsLimits || !keepsLapse || e.Offline.IsSet() || previous.Offline.IsSet() {
		return false
	}
	anchorInterval := time.Duration(e.Anchor.Sequence-previous.Anchor.Sequence) * ReportInterval
	expected := NewTimetable(previous.Setpoint, previous.Changes, anchorInterval)
	return expected.IsSimilar(new(e.GetTimetable()), renewalTimeTolerance)
}
