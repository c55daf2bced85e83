package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/units"
)

// View is read-only access to a replica at one instant. It is valid until the replica next changes.
type View struct {
	State *fleet.State
	// Records holds each site's newest live status, by site index.
	Records []contact.StatusRecord
	// Watermarks are at most as new as Records.
	Watermarks contact.Watermarks
	// Now is on the clock of the instants in Records. Time is the fleet's calendar time.
	Now  units.Instant
	Time time.Time
	// HeldStep is the step of the voters' wall clocks that Time has not followed, or 0 (R6).
	HeldStep time.Duration
	// Divergences lists the nodes whose state differs from the others', and OutdatedVoters those that await an upgrade.
	Divergences    []contact.Divergence
	OutdatedVoters []units.NodeID

	// leader is nil unless this node leads.
	leader *leader
	// memos and copyTime are set only by CopyView. copyTime is the time that it took.
	memos    *parallel.Memos
	copyTime time.Duration
}

// GetView returns a view of the replica.
func (r *Engine) GetView(at contact.Time) *View {
	return &View{
		State:          r.State,
		Records:        r.Contacts.ListBySite(len(r.State.Sites)),
		Watermarks:     r.Contacts.GetWatermarks(at.Now),
		Now:            at.Now,
		Time:           r.Contacts.GetFleetTime(at),
		HeldStep:       r.Contacts.GetHeldStep(at),
		Divergences:    r.Contacts.ListOutliers(&r.Agreement),
		OutdatedVoters: r.ListOutdatedVoters(),
		leader:         r.leader,
	}
}

// GetLeaderTerm returns the term in which this node leads, or 0. Only a leader has current records.
func (v *View) GetLeaderTerm() uint64 {
	if v.leader == nil {
		return 0
	}
	return v.leader.term
}

// AwaitsSites reports whether this node leads, and still gives sites time to return from an outage of the center (D1).
func (v *View) AwaitsSites() bool { return v.leader != nil && v.leader.outages.awaitsSites(v.Now) }

// GetLeasedShare returns a site's contribution to the leased reserve (E6).
func (v *View) GetLeasedShare(site units.SiteIndex) units.WattHours {
	if row := &v.State.Ledger.Rows[site]; row.Counted && v.Records[site].HasLease(v.Now) {
		return row.GetReserve()
	}
	return 0
}

// GetSetpoint returns the present setpoint of a site's saved timetable.
func (v *View) GetSetpoint(site units.SiteIndex) units.Watts {
	return v.State.Sites[site].GetSetpoint(fleet.UnixMilli(v.Time.UnixMilli()))
}
