package fleet

import (
	"time"

	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Change is one operator request. Exactly one operation is set. The control log stores it as JSON,
// so field names are part of the disk format. The API validates syntax and ranges before submitting it.
type Change struct {
	// Key is the idempotency key (R3). A key that the same Actor repeats returns the first result.
	Key string
	// Actor is the name of the operator's token.
	Actor string
	// Fingerprint, unless it is zero, identifies a change that holds values that can differ between its attempts.
	// It needs cluster version 4.
	Fingerprint uint64 `json:",omitempty"`
	// FreesSites permits SetGroups, EditSite, SetLimit or SetOpenADR to end a stop or a limit for a site. It needs
	// State.RefusesFreeingSites.
	FreesSites bool `json:",omitempty"`

	AddSites    []SiteDefinition   `json:",omitempty"`
	RetireSite  string             `json:",omitempty"`
	SetReserves []ReserveUpdate    `json:",omitempty"`
	SetSettings *SettingsUpdate    `json:",omitempty"`
	Rebalance   *RebalanceStart    `json:",omitempty"`
	PlaceOrder  *OrderRequest      `json:",omitempty"`
	Economics   *commercial.Update `json:",omitempty"`
	CancelOrder OrderID            `json:",omitempty"`
	PlaceCall   *CallRequest       `json:",omitempty"`
	EndCall     CallID             `json:",omitempty"`

	MeterCall        *CallMeteringUpdate `json:",omitempty"`
	UpdateSettlement *SettlementUpdate   `json:",omitempty"`

	EditSite   *SiteEdit      `json:",omitempty"`
	SetService *ServiceUpdate `json:",omitempty"`
	StartRaise *RaiseRequest  `json:",omitempty"`
	EndRaise   RaiseID        `json:",omitempty"`

	// SetGroups, and a group in another change, need State.HasGroups.
	SetGroups []GroupUpdate `json:",omitempty"`

	// Stop and Resume need State.AcceptsStops.
	Stop   *StopRequest `json:",omitempty"`
	Resume StopID       `json:",omitempty"`

	// These need State.AcceptsLimits. RemoveLimit is a limit's name, and ReleaseAllowance a site's ID.
	SetLimit         *allowance.Limit `json:",omitempty"`
	RemoveLimit      string           `json:",omitempty"`
	ReleaseAllowance string           `json:",omitempty"`

	SetSchedule      *ScheduleRequest         `json:",omitempty"`
	WithdrawSchedule ScheduleID               `json:",omitempty"`
	SetSignal        *SignalValue             `json:",omitempty"`
	CloseMonth       *commercial.MonthClosure `json:",omitempty"`

	// SetAward, and WithdrawAward with the name of an award, need State.AcceptsAwards.
	SetAward      *AwardRequest `json:",omitempty"`
	WithdrawAward string        `json:",omitempty"`

	Tokens            *credential.TokenUpdate      `json:",omitempty"`
	EnrollmentTokens  *credential.EnrollmentTokens `json:",omitempty"`
	EnrollSite        *credential.Enrollment       `json:",omitempty"`
	RevokeCertificate string                       `json:",omitempty"`

	SetOpenADR    *openadrstate.Settings `json:",omitempty"`
	UpdateOpenADR *openadrstate.Progress `json:",omitempty"`

	AcceptClockStep *time.Duration `json:",omitempty"`

	AcknowledgeAlarm *alarmlog.Acknowledgement `json:",omitempty"`
	UpdateAlarms     *alarmlog.Update          `json:",omitempty"`
}

// IsDispatch reports whether the change changes a target.
func (c *Change) IsDispatch() bool {
	return c.PlaceOrder != nil || c.CancelOrder != 0 || c.PlaceCall != nil || c.EndCall != 0 ||
		c.SetSchedule != nil || c.WithdrawSchedule != 0 || c.SetSignal != nil || c.SetAward != nil || c.WithdrawAward != ""
}

// mayReduceSupply reports whether the change can take energy or power from a scope without being a claim, a stop or a
// limit.
func (c *Change) mayReduceSupply() bool {
	return c.SetReserves != nil || c.SetSettings != nil || c.RetireSite != "" || c.RevokeCertificate != "" ||
		c.EditSite != nil || c.SetGroups != nil || c.Economics != nil && c.Economics.SetTerms != nil
}

// NeedsAdmission reports whether the change is saved only with the leader's verdict on it.
func (c *Change) NeedsAdmission() bool { return c.SetSchedule != nil || c.SetAward != nil }

// SiteDefinition describes a new site. One change adds all of its sites or none.
type SiteDefinition struct {
	ID, Region                            string
	Capacity, MakerMinimum, ClientReserve units.WattHours
	RatedPower                            units.Watts
	// Group is like GroupUpdate.Group.
	Group string `json:",omitempty"`
	// Terms, unless nil, replaces some of commercial.DefaultTerms. It selects no sites.
	Terms *commercial.TermsUpdate `json:",omitempty"`
}

// Amount is an energy, given directly or, if Percent is not zero, as a percentage of a site's capacity.
type Amount struct {
	Energy  units.WattHours `json:",omitempty"`
	Percent float64         `json:",omitempty"`
}

// ReserveUpdate changes the floors of one site. A nil field keeps its value.
type ReserveUpdate struct {
	Site          string
	ClientReserve *Amount `json:",omitempty"`
	MakerMinimum  *Amount `json:",omitempty"`
	// ExpectedReserve is the regular client reserve that the sender saw. It needs State.ChecksExpectedValues.
	ExpectedReserve *units.WattHours `json:",omitempty"`
}

// SettingsUpdate changes fleet settings. A nil field keeps its value.
type SettingsUpdate struct {
	Commitment         *units.WattHours    `json:",omitempty"`
	Accounting         *lease.Accounting   `json:",omitempty"`
	Contingency        *escrow.Contingency `json:",omitempty"`
	ChurnMarginPercent *float64            `json:",omitempty"`
	SplitFleetPercent  *float64            `json:",omitempty"`
	SplitRegionPercent *float64            `json:",omitempty"`
	CallDuration       *time.Duration      `json:",omitempty"`
	AllowsCallInSplit  *bool               `json:",omitempty"`
	// ExpectedCommitment is the commitment that the sender saw. It needs State.ChecksExpectedValues.
	ExpectedCommitment *units.WattHours `json:",omitempty"`
}

// RebalanceStart sets the allocation weights of the named sites, if any, and starts a rebalance.
type RebalanceStart struct {
	// At most one of these is set. Packed needs State.PacksWeights.
	Weights []SiteWeight  `json:",omitempty"`
	Packed  PackedWeights `json:",omitempty"`
}

// SiteWeight is an operator's preference for placing reserve at a site. The default is 1.
type SiteWeight struct {
	Site   string
	Weight float64
}

// Evidence is the result of a contact check that started after a lowering was requested. No reserve is lowered
// without it (E5).
type Evidence struct {
	// Term is the Raft term of the check. Evidence in an entry of another term is void.
	Term uint64
	// Split describes the split that the check found. It is empty if there was none.
	Split string `json:",omitempty"`
	// Contacted lists, in ascending order, the sites of the request that answered the check.
	Contacted []units.SiteIndex `json:",omitempty"`
}

// Request is a change as the leader proposes it.
type Request struct {
	Change    Change
	Evidence  *Evidence     `json:",omitempty"`
	Equipment SiteEquipment `json:",omitempty"`
	Admission *Admission    `json:",omitempty"`
}
