package fleet

import (
	"iter"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Kind names the planner that produced a command.
type Kind uint8

// Values of Kind.
const (
	KindOperator Kind = iota
	KindDispatch
	KindLease
	KindAllocation
	KindCount
)

// SiteValue is one site's item in a command.
type SiteValue[T any] struct {
	Site  units.SiteIndex
	Value T
}

// SiteValues is a list of items for distinct sites.
type SiteValues[T any] []SiteValue[T]

// Add appends an item.
func (v *SiteValues[T]) Add(site units.SiteIndex, value T) {
	*v = append(*v, SiteValue[T]{Site: site, Value: value})
}

// ListSites returns the site of each item.
func (v *SiteValues[T]) ListSites() iter.Seq[units.SiteIndex] {
	return func(yield func(units.SiteIndex) bool) {
		for index := range *v {
			if !yield((*v)[index].Site) {
				return
			}
		}
	}
}

// Command is one entry of the control log: a round for many sites, operator requests, or both.
type Command struct {
	Kind     Kind
	Time     UnixMilli
	Requests []Request
	// ClockSteps qualifies Time.
	ClockSteps ClockSteps
	// IsFormat1 marks an entry of log format 1. Apply must give it the effect that it had when it was written.
	IsFormat1 bool
	// isTermStart marks the entry without data that every version writes at the start of a term.
	isTermStart bool
	// IsCompact selects the encoding of cluster version 3 for the most frequent lists.
	IsCompact bool
	// IsTargetChangeDue is not encoded. It marks a round that is needed only to start or end what is due at Time.
	IsTargetChangeDue bool
	// ClusterVersion, if it is higher than the state's, raises it before the rest of the command is applied.
	ClusterVersion ClusterVersion

	// Renewals set the anchors of envelopes. Expiries name the anchor whose lease has surely expired (L4).
	Renewals, Expiries SiteValues[lease.Anchor]
	Acknowledgements   SiteValues[escrow.Acknowledgement]
	// IslandLosses lists the sites of Renewals whose item of Acknowledgements is from an island (S4).
	IslandLosses []units.SiteIndex
	// RefutedAnchors are saved anchors that their sites have since shown to be false (R5).
	// Each has an item in Renewals.
	RefutedAnchors SiteValues[lease.Anchor]
	// AnchorTimes estimate when the anchors of Renewals were sent.
	AnchorTimes SiteValues[UnixMilli]
	Statements  SiteValues[SavedStatement]
	// Doubts are the new values of Site.Doubt. They need cluster version 6.
	Doubts SiteValues[Doubt]
	// OfflineParts are the new values of OfflinePart.Current. OfflineConfirmations lists the sites that have acknowledged
	// theirs, and OfflineReleases those that surely hold none (F1). They need State.DeliversOffline.
	OfflineParts                          SiteValues[lease.OfflineTimetable]
	OfflineConfirmations, OfflineReleases []units.SiteIndex
	Allowances                            AllowanceRound
	// MoveConfirmations name the index of the Site.MoveVersion that each site has applied. They need
	// State.TracksPresence.
	MoveConfirmations SiteValues[int64]
	// Adoptions are the floors that sites enforce at their first renewal in a recovery epoch.
	Adoptions SiteValues[lease.Floors]
	// HeldBases are the parts of the bases in Adoptions that count as active.
	HeldBases SiteValues[units.WattHours]
	// AdoptedStops lists the sites of Adoptions that enforce a stop (S5). It needs cluster version 6.
	AdoptedStops []units.SiteIndex
	// AdoptedOperatorStops is the same for an operator's stop (G3). It needs State.AcceptsStops.
	AdoptedOperatorStops []units.SiteIndex
	// InverterIDs are the new values of Site.InverterID. They need cluster version 6.
	InverterIDs SiteValues[int64]
	// SharedInverters lists the sites of Renewals that leave their inverter's energy to another controller (P6). It needs
	// cluster version 6.
	SharedInverters []units.SiteIndex
	// InstalledCapacities are the new values of Site.InstalledCapacity. They need cluster version 4.
	InstalledCapacities SiteValues[units.WattHours]

	// Shares are saved in order. A lowering needs EvidenceTerm to equal the entry's term (E5).
	Shares       SiteValues[units.WattHours]
	EvidenceTerm uint64
	// Goals, by site index, and FinishesRebalance apply to the rebalance that was requested at RebalanceIndex.
	RebalanceIndex    uint64
	Goals             []units.WattHours
	FinishesRebalance bool
	// SilentSites lists the leased sites that Goals leaves unchanged for lack of contact. It needs cluster version 4.
	SilentSites []units.SiteIndex
	// Call, if it names a call, makes Shares apply only while that call is active.
	Call CallRound
	// Deferrals lists the sites whose pending floors wait for the end of the calls. It needs Call and EvidenceTerm.
	Deferrals []units.SiteIndex
	// RefillFullPowerTime, if it is longer, replaces the time from Refill.FullPowerAt to Refill.Deadline. It needs
	// cluster version 4.
	RefillFullPowerTime time.Duration
	// EarlierRefill does the same for a part of Refill.Earlier. It needs cluster version 5.
	EarlierRefill RefillRevision
	// RaisedReserves are client reserves on the way to Site.RaiseTarget. ReleasedReserves are the amounts by which
	// client reserves fall after a raise has ended. They need EvidenceTerm.
	RaisedReserves, ReleasedReserves SiteValues[units.WattHours]

	// Setpoints lists the setpoints that change. IssuesAllEnvelopes, which only entries of earlier releases set, gives
	// the other sites this version too.
	Setpoints          SiteValues[units.Watts]
	IssuesAllEnvelopes bool
	Plans              SiteValues[commercial.SavedPlan]
	// SetpointChanges holds Site.Changes for those sites of Setpoints that have any.
	SetpointChanges SiteValues[[]lease.PowerChange]
	// Lapses sets the lapse of each listed site, and issues its envelope.
	Lapses SiteValues[LapseKind]
	// RegionPower is each region's power before this command. Orders that the command closes record it.
	RegionPower []units.Watts
	// GroupPower holds the parts of RegionPower in the groups with a target, by ascending scope. It needs State.HasGroups.
	GroupPower []GroupPower
	// ReachUpdates need State.SavesReachBounds.
	ReachUpdates []ReachUpdate
	// SilentCharging is the magnitude of the part of RegionPower with which silent sites charge during a standby call.
	SilentCharging units.Watts
	// CallCorrection is the energy, in watt-seconds, that the registers add to the samples of the active calls.
	CallCorrection int64
	// CallRefutedDiversion is the energy that the calls have lacked during an import that the registers refute. They have
	// not got it, but no silent site has taken it. It needs State.SavesCallImport.
	CallRefutedDiversion units.WattHours
	// PeriodCorrections need State.CorrectsCallPeriods.
	PeriodCorrections []PeriodCorrection
	// CallRegisters, as of RegionPower, start a new State.CallCheckpoint. They need cluster version 4.
	CallRegisters SiteValues[Register]
	// CallOpenImport is the first CallCheckpoint.OpenImport of those registers. It needs State.SavesCallImport.
	CallOpenImport int64
	// Risks replaces ScheduleBook.Risks if SetsRisks.
	SetsRisks bool
	Risks     []ScheduleRisk
	// Awards need State.AcceptsAwards.
	Awards []AwardUpdate
	// AuditedSequence is the newest change of State.Audit that the audit log is known to hold.
	AuditedSequence uint64
}

// IsEmpty reports whether the command would change nothing.
func (c *Command) IsEmpty() bool {
	itemCount := len(c.Requests) + len(c.Renewals) + len(c.Expiries) + len(c.Acknowledgements) + len(c.Shares) +
		len(c.Setpoints) + len(c.Plans) + len(c.Doubts) + len(c.Awards) + len(c.MoveConfirmations) +
		len(c.ReachUpdates) +
		len(c.OfflineParts) + len(c.OfflineConfirmations) + len(c.OfflineReleases) + c.Allowances.CountItems()
	return itemCount == 0 && c.EvidenceTerm == 0 && c.RefillFullPowerTime == 0 && c.EarlierRefill.Deadline == 0 &&
		c.Call.ID == 0 && c.Goals == nil && !c.FinishesRebalance && !c.IsTargetChangeDue &&
		len(c.Statements)+len(c.Lapses) == 0 && !c.SetsRisks && len(c.RaisedReserves)+len(c.ReleasedReserves) == 0
}
