// Package fleet implements the replicated state machine of the control log: sites, settings, orders
// and the escrow ledger. Every replica applies the same commands and derives the same envelopes.
package fleet

import (
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/auditlog"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Site holds what the center saves about a site besides its ledger row.
type Site struct {
	ID         string
	RatedPower units.Watts
	// FormerPower is the highest RatedPower that an edit has lowered, which past readings may show. It is zero before
	// cluster version 4.
	FormerPower units.Watts
	// FormerRegions holds the newest regions and groups that the site has left, oldest first. It is never modified in
	// place, and is empty before cluster version 4.
	FormerRegions []FormerRegion
	// Group is the innermost group that has the site, and NextGroup the one that an operator has set. They need HasGroups.
	Group, NextGroup scopetree.GroupNumber
	// FormerPaths lists the paths that the site has left, until it confirms an envelope from MoveVersion on, or an
	// operator releases it (G1). It is never modified in place. It needs AcceptsLimits, and MoveVersion TracksPresence.
	FormerPaths []string
	MoveVersion lease.Version
	// IsDisconnected is set for a retired site that never had a lease, that had confirmed being out of service, or that
	// an operator has released. It needs AcceptsLimits.
	IsDisconnected bool
	// IsLost marks a retired site that stands for one that the data of a recovery lacks. Its scope and its rated power
	// are unknown. It is false before cluster version 7.
	IsLost bool
	// IsNew marks a site that was added after the newest recovery was finished, and so was no member of the lost
	// cluster. It needs TracksPresence.
	IsNew bool
	// IsArrivalReleased marks a site with a pending move that an operator has released since its last renewal. It needs
	// TracksPresence.
	IsArrivalReleased bool
	// RetiredAt is zero unless the site was retired while DatesRetirements held.
	RetiredAt UnixMilli
	Weight    float64
	// Goal is the site's share at the end of the newest rebalance.
	// AwaitsMove is set until that rebalance first changes the share.
	Goal       units.WattHours
	AwaitsMove bool
	// ResumesRebalance is set if the site was silent, under a lease, when that rebalance first saved its goals.
	// A renewal after its end has them computed again. It is false before cluster version 4.
	ResumesRebalance bool
	// Version, Anchor and Setpoint belong to the site's newest envelope.
	Version  lease.Version
	Anchor   lease.Anchor
	Setpoint units.Watts
	// ChangeIndex, if not zero, is that of the newest entry that changed the envelope other than by a renewal.
	ChangeIndex uint64
	// Changes are the later setpoints, with their origin at the Unix epoch. AnchorTime relates them to Anchor (D2).
	Changes    []lease.PowerChange
	AnchorTime UnixMilli
	Lapse      SavedLapse
	// Statement is nil unless the site recharged at its newest renewal, or has fallen silent since.
	Statement *SavedStatement
	// Doubt is zero until the site falls silent with an unacknowledged envelope, and before cluster version 6.
	Doubt Doubt
	// RaiseTarget is the highest target of the site's active raises. TemporaryReserve is the part of its client
	// reserve that raises have added.
	RaiseTarget, TemporaryReserve units.WattHours
	// HoldsEndedRaise is set while the client reserve may be that of an ended raise, and exceeds what the active ones
	// claim so far. It is false before cluster version 4.
	HoldsEndedRaise bool
	// HasAdoptedReserve is set if a recovery raised the regular reserve to the one that the site reported,
	// without an end, and no operator has set it since. It is false before cluster version 6.
	HasAdoptedReserve bool
	// ShareBeforeCalls is the confirmed share that standby calls have lowered. It is zero from the refill on.
	ShareBeforeCalls units.WattHours
	// IsIslandLossSaved belongs to the newest renewal. See lease.Envelope.
	IsIslandLossSaved bool
	// StopVersion is that of the first of the present run of envelopes with lease.StopOutOfService (S5), or else zero.
	// RestVersion is the same for a stop of either kind (G3).
	StopVersion, RestVersion lease.Version
	// RestAnchorTime is the AnchorTime of the last envelope before RestVersion. It is zero without that, and may be
	// zero for a stop from before TracksPresence.
	RestAnchorTime UnixMilli
	// ReleasedOfflineEnd is the latest end of the offline parts that entries have released, or zero. The site may still
	// follow one, if the evidence that its controller had stopped was false.
	ReleasedOfflineEnd UnixMilli
	// InverterID is the wire.Status.InverterID of the newest renewal. It is zero before cluster version 6.
	InverterID int64
	// InverterSince is the AnchorTime from which the site has been leased with a nonzero InverterID without a pause.
	InverterSince UnixMilli
	// HasSharedInverter is true once the site has been in Command.SharedInverters.
	HasSharedInverter bool
	// InstalledCapacity is that of the newest renewal if it was below the registered one, and otherwise zero.
	// It and the next two fields are zero before cluster version 4.
	InstalledCapacity units.WattHours
	// EnvelopeRaise belongs to the newest envelope. RecoveredRaise is a raise that only the site has reported after a
	// recovery. Its reserve counts as regular until it ends.
	EnvelopeRaise, RecoveredRaise lease.TemporaryRaise
}

// HasChangedSince reports whether the envelope may have changed at version or later. A renewal is no change, and a
// site acknowledges it only with a later report.
func (s *Site) HasChangedSince(version lease.Version) bool {
	return !s.Version.Before(version) && (s.ChangeIndex == 0 || s.ChangeIndex >= version.Index)
}

// GetSetpoint returns the setpoint of the site's timetable at the given time.
func (s *Site) GetSetpoint(at UnixMilli) units.Watts {
	return lease.FindPower(s.Setpoint, s.Changes, at.GetOffset())
}

// GetTimetable returns the site's setpoints, with their origin at the Unix epoch.
func (s *Site) GetTimetable() lease.Timetable {
	return lease.Timetable{Initial: s.Setpoint, Changes: s.Changes}
}

// SplitThresholds are the percentages of silent sites above which the fleet is split (E5).
type SplitThresholds struct {
	FleetPercent, RegionPercent float64
}

// Rebalance is the progress of the newest rebalance.
type Rebalance struct {
	// Version is that of the request. It is zero if there has been none.
	Version lease.Version
	Running bool
	// HasGoals is false between the request and the entry that saves the goals.
	HasGoals bool
	// IsResumed is set once a site with ResumesRebalance has returned.
	IsResumed bool
	// SavedCount of the TotalCount sites whose share must move have had a share change saved.
	SavedCount, TotalCount int
	StartedAt, FinishedAt  UnixMilli
}

// State is the replicated state. Fields are exported for reading and snapshots; only Apply changes them.
type State struct {
	// ClusterVersion is the highest version that every member has been known to support (R4).
	ClusterVersion ClusterVersion
	// Version holds the recovery epoch and the applied log index.
	Version lease.Version
	Ledger  escrow.Ledger
	// Sites is indexed like Ledger.Rows, and Regions by Row.Region.
	Sites     []Site
	Regions   []string
	Split     SplitThresholds
	Orders    OrderBook
	Rebalance Rebalance
	Results   ResultLog
	Economics commercial.Inputs
	// Plans is indexed by site. It is empty until a site has a plan.
	Plans []commercial.SavedPlan
	// AwaitsCommitment is set from StartEpoch until an operator sets the commitment. No share is lowered meanwhile.
	AwaitsCommitment bool
	// AwaitsTradeCancellation is set from StartEpoch until the next entry, which cancels the recovered trades.
	AwaitsTradeCancellation bool
	// RecoveredAt is the time of that entry in the newest recovery. It is zero unless DatesRecoveries held then.
	RecoveredAt UnixMilli
	// LostPeriods holds, for each recovery since cluster version 7, the time in which sites may have followed entries
	// that it has lost. An End is zero until the first entry of that epoch.
	LostPeriods []LostPeriod
	// LastLostCallID is the highest ID of a standby call that only the telemetry of a recovery has held.
	LastLostCallID CallID
	// TelemetryDiscardedUntil is the time up to which a recovery has discarded the stored readings, or 0.
	TelemetryDiscardedUntil UnixMilli

	// RevokedSiteIDs holds the sorted IDs that a recovery has revoked before the state had them. Such a site is added
	// with its certificates revoked. It is never modified in place.
	RevokedSiteIDs []string

	Credentials credential.Sites
	Tokens      credential.Tokens
	Alarms      alarmlog.Log
	Audit       auditlog.Outbox[Change, Result]
	Standby     StandbyContract
	Calls       CallLog
	Refill      Refill
	Schedules   ScheduleBook
	Signals     Signals
	Offline     OfflineBook
	Awards      AwardBook

	// SignalHistory holds the values of all signals up to SignalsRecordedUntil, which is zero before cluster version 3.
	SignalHistory        SignalHistory
	SignalsRecordedUntil UnixMilli
	ReachBounds          ReachBounds
	StoredReachBounds    StoredReachBounds

	// UnusedRelease is the energy that standby calls have released and left when they ended early, less the raises of
	// shares since. It is zero once the whole commitment's requirement is met, and before cluster version 4.
	UnusedRelease units.WattHours

	PendingCommitment PendingCommitment

	CallCheckpoint CallCheckpoint
	Settlement     SettlementProgress

	OpenADR      openadrstate.State
	ClosedMonths commercial.ClosedMonths
	Raises       RaiseBook
	Stops        StopBook
	Limits       allowance.Book
	Calendar     Calendar
	// DrainingSites lists the rows whose Service is escrow.Draining.
	DrainingSites []units.SiteIndex

	// Groups is indexed by scopetree.GroupNumber less one. It only grows.
	Groups []Group

	siteIndexes map[string]units.SiteIndex
	// ratedPowers holds the RatedPower of each of Sites.
	ratedPowers []units.Watts
	groups      groupIndex
}

// NewState returns the state of a new cluster, with default settings and no sites.
func NewState() *State {
	return &State{
		Version:     lease.Version{Epoch: lease.FirstEpoch},
		Ledger:      escrow.Ledger{Policy: escrow.Policy{ChurnMarginPercent: escrow.DefaultChurnMarginPercent}},
		Split:       SplitThresholds{FleetPercent: 10, RegionPercent: 50},
		siteIndexes: map[string]units.SiteIndex{},
	}
}

// FindSite returns the index of the site with the given ID, which may be retired.
func (s *State) FindSite(id string) (units.SiteIndex, bool) {
	index, exists := s.siteIndexes[id]
	return index, exists
}

// GetFloors returns the floors of a site's envelope.
func (s *State) GetFloors(index units.SiteIndex) lease.Floors {
	return s.Ledger.GetEnvelopeFloors(index)
}

// GetEnvelope returns a site's newest envelope. It returns false for a site without a lease.
func (s *State) GetEnvelope(cluster lease.ClusterID, index units.SiteIndex) (lease.Envelope, bool) {
	site := &s.Sites[index]
	rated := site.GetStopKind().GetPowerRange(site.RatedPower)
	timetable := lease.NewTimetable(site.Setpoint, site.Changes, site.AnchorTime.GetOffset())
	floors := s.GetFloors(index)
	floors.Raise = site.EnvelopeRaise
	envelope := lease.Envelope{
		ClusterID: cluster, Version: site.Version, Anchor: site.Anchor, Duration: lease.Duration,
		Floors: floors, Power: rated, FallbackPower: rated, Meter: s.GetMeterLimits(index),
		Setpoint: timetable.Initial, Changes: timetable.Changes, Lapse: s.getLapse(index),
		IsIslandLossSaved: site.IsIslandLossSaved, Offline: s.getOfflineTimetable(index),
	}
	s.addAllowance(index, &envelope)
	return envelope, s.Ledger.Rows[index].State == escrow.Leased
}
