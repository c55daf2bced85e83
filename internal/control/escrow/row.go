package escrow

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// LeaseState is the ledger's record of a site's lease.
type LeaseState uint8

// Values of LeaseState. A silent site stays Leased until its expiry is committed (E4).
const (
	NeverLeased LeaseState = iota
	Leased
	Expired
	Retired
)

// usablePercent is the part of a battery that floors may occupy. The remainder holds the site's guard band.
const usablePercent = 99

// Acknowledgement is a site's statement of the energy that it holds under its total floor (E1).
type Acknowledgement struct {
	// Version is the site's applied envelope version. It is zero after a restart (S3), and while the charge is unknown.
	Version  lease.Version
	Sequence uint64
	Held     units.WattHours
}

func (a Acknowledgement) isNewerThan(other Acknowledgement) bool {
	return other.Version.Before(a.Version) || a.Version == other.Version && a.Sequence > other.Sequence
}

// Row is one site's entry in the ledger.
type Row struct {
	Region                      int
	Capacity                    units.WattHours
	MakerMinimum, ClientReserve units.WattHours
	// ActiveBase is the part of the base that precedes the share. The remainder of the base is pending (E7).
	ActiveBase units.WattHours
	// Granted is the newest saved share. Confirmed is the part of it that the site is known to hold.
	Granted, Confirmed units.WattHours
	// Counted is false from a site's expiry until it acknowledges a later envelope. Confirmed then
	// contributes to the enforced total only.
	Counted bool
	State   LeaseState
	// Anchor is the newest anchor of any envelope.
	Anchor lease.Anchor
	// FloorsVersion is the version of the newest floor change or expiry. An older acknowledgement raises nothing.
	FloorsVersion lease.Version
	Acknowledged  Acknowledgement
	// AwaitsFloors is set, in a recovered cluster, until the floors that the site enforces are adopted.
	AwaitsFloors bool
	// Delivery converts the row's shares, which are stored energy, for the ledger's totals.
	Delivery Delivery
	Service  ServiceState
	Deferral Deferral
	// IsBlocked is set while an operator's stop keeps the share from the grid. It is then neither raised nor lowered (G3).
	IsBlocked bool
	// IsLimited is set while a limit lets at most MaxDeliverable of the reserve reach the grid (G3).
	IsLimited      bool
	MaxDeliverable units.WattHours
}

// GetUsableCapacity returns the highest total floor that a battery of the given capacity can hold.
func GetUsableCapacity(capacity units.WattHours) units.WattHours {
	return capacity * usablePercent / 100
}

// GetFloors returns the site's saved floors.
func (r *Row) GetFloors(accounting lease.Accounting) lease.Floors {
	return lease.Floors{
		MakerMinimum:  r.MakerMinimum,
		ClientReserve: r.ClientReserve,
		Share:         r.Granted,
		Accounting:    accounting,
	}
}

// GetBase returns the higher of the maker minimum and the client reserve.
func (r *Row) GetBase() units.WattHours { return r.GetFloors(lease.Stacked).Base() }

// GetShareLimit returns the largest share that the site's capacity can hold, or 0 unless it is in service.
func (r *Row) GetShareLimit(accounting lease.Accounting) units.WattHours {
	if r.Service != InService {
		return 0
	}
	return GetUsableCapacity(r.Capacity) - accounting.GetShareOffset(r.GetBase())
}

// FloorsExceedCapacity reports whether the confirmed share no longer fits beside the base.
func (r *Row) FloorsExceedCapacity(accounting lease.Accounting) bool {
	return r.Confirmed > max(GetUsableCapacity(r.Capacity)-accounting.GetShareOffset(r.GetBase()), 0)
}

// GetBlockingReserve returns the part of the row's reserve that no longer fits beside the base.
func (r *Row) GetBlockingReserve(accounting lease.Accounting) units.WattHours {
	if !r.FloorsExceedCapacity(accounting) {
		return 0
	}
	return r.GetReserve() - r.Delivery.ComputeReserve(max(r.GetShareLimit(accounting), 0))
}

// HasPendingBase reports whether the site has yet to acknowledge the charge for a raised base.
func (r *Row) HasPendingBase() bool { return r.ActiveBase < r.GetBase() }

func (r *Row) computeHeldShare(held units.WattHours, accounting lease.Accounting) units.WattHours {
	if r.Service == OutOfService {
		return 0
	}
	return min(max(held-accounting.GetShareOffset(r.ActiveBase), 0), r.Granted)
}

// acknowledge assigns the held energy to the active base, then the share, then the pending base (E1).
// An acknowledgement from a restarted site, or of superseded floors, can only lower Confirmed (E2).
func (r *Row) acknowledge(ack Acknowledgement, accounting lease.Accounting) {
	hasEnvelope := ack.Version != lease.Version{}
	if r.State != Leased || hasEnvelope && !ack.isNewerThan(r.Acknowledged) {
		return
	}
	heldShare := r.computeHeldShare(ack.Held, accounting)
	if !hasEnvelope || ack.Version.Before(r.FloorsVersion) {
		r.Confirmed = min(r.Confirmed, heldShare)
		r.Acknowledged.Held = min(r.Acknowledged.Held, ack.Held)
		return
	}
	r.Acknowledged, r.Confirmed, r.Counted = ack, heldShare, true
	activeFloors := lease.Floors{ClientReserve: r.ActiveBase, Share: r.Granted, Accounting: accounting}
	if ack.Held >= r.GetFloors(accounting).Total() {
		r.ActiveBase = r.GetBase()
	} else {
		r.ActiveBase += max(ack.Held-activeFloors.Total(), 0)
	}
	if r.Deferral.IsActive { // A share may cover the deferred reserve, but only until a call spends it.
		r.ActiveBase = min(r.ActiveBase, r.getEnvelopeFloors(accounting).Base())
	}
}
