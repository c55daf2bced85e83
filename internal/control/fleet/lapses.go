package fleet

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// LapseKind says what keeps a site on the setpoints of its envelope (D2).
type LapseKind int32

// Values of LapseKind.
const (
	// LapseNever marks final setpoints.
	LapseNever LapseKind = iota
	// LapseUnlessConfirmed returns to the setpoints before the step, unless the site's node confirms the step.
	LapseUnlessConfirmed
	// LapseUnlessProlonged returns to zero, unless the site's node keeps repeating the envelope. Only leaders of
	// earlier releases select it.
	LapseUnlessProlonged
)

// The time from the application of an envelope to each kind of lapse.
const (
	ConfirmationTimeout = 1500 * time.Millisecond
	ProlongationTimeout = 800 * time.Millisecond
)

// SavedLapse is the lapse of a site's envelopes. The fields after Kind belong to LapseUnlessConfirmed.
type SavedLapse struct {
	Kind LapseKind
	// StepIndex and StepTime are those of the entry that made the step.
	StepIndex uint64
	StepTime  UnixMilli
	// Setpoints have their origin at the Unix epoch.
	Setpoints lease.Timetable
}

// getLapse returns the lapse of a site's newest envelope.
func (s *State) getLapse(index units.SiteIndex) lease.Lapse {
	site := &s.Sites[index]
	switch site.Lapse.Kind {
	case LapseUnlessConfirmed:
		return lease.Lapse{
			Timeout: ConfirmationTimeout, Step: lease.Version{Epoch: s.Version.Epoch, Index: site.Lapse.StepIndex},
			Setpoints: site.Lapse.Setpoints.MoveOrigin(site.AnchorTime.GetOffset()),
		}
	case LapseUnlessProlonged:
		if site.Setpoint != 0 || len(site.Changes) > 0 {
			return lease.Lapse{Timeout: ProlongationTimeout}
		}
	}
	return lease.Lapse{}
}

// applyLapse must precede the site's setpoints, because a lapse returns to those that they replace.
func (t *transaction) applyLapse(item SiteValue[LapseKind]) {
	site, lapse := &t.Sites[item.Site], SavedLapse{Kind: item.Value}
	if lapse.Kind == LapseUnlessConfirmed {
		lapse.StepIndex, lapse.StepTime = t.Version.Index, t.command.Time
		// Without this envelope, a site that awaits a prolongation would return to zero.
		if site.Lapse.Kind != LapseUnlessProlonged {
			lapse.Setpoints = site.GetTimetable()
		}
	}
	site.Lapse = lapse
	t.issueEnvelope(item.Site)
}

// setAnchorTime dates the site's anchor. A site that has reported after the timeout of a step has also reported the
// outcome of that step, so its envelopes are final from then on.
func (s *Site) setAnchorTime(anchorTime UnixMilli) {
	s.AnchorTime = anchorTime
	if s.Lapse.Kind == LapseUnlessConfirmed && anchorTime > s.Lapse.StepTime.Add(ConfirmationTimeout) {
		s.Lapse = SavedLapse{}
	}
}
