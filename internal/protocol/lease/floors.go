package lease

import "zephra.example/zephra/internal/protocol/units"

// Accounting selects how a fleet share relates to a site's own reserve.
type Accounting uint8

const (
	// Stacked places the share above the base, so no energy is promised to both client and utility.
	Stacked Accounting = iota
	// Overlapping lets the share include the base.
	Overlapping
)

// AccountingNames holds the name that operators use for each Accounting, by value.
var AccountingNames = []string{Stacked: "stacked", Overlapping: "overlapping"}

// GetShareOffset returns the charge above which energy counts toward the share.
// It is the only function that distinguishes the accounting modes.
func (a Accounting) GetShareOffset(base units.WattHours) units.WattHours {
	if a == Overlapping {
		return 0
	}
	return base
}

// GetOverlap returns the largest share that leaves the total floor at base.
func (a Accounting) GetOverlap(base units.WattHours) units.WattHours {
	return base - a.GetShareOffset(base)
}

// Floors are the three lower bounds on a site's charge.
type Floors struct {
	MakerMinimum  units.WattHours
	ClientReserve units.WattHours
	Share         units.WattHours
	Accounting    Accounting
	// Raise bounds nothing. A site only reports it back, for a recovery whose data lacks that raise.
	Raise TemporaryRaise
}

// TemporaryRaise states that a client reserve is to return to RegularReserve from Until on. Until is zero
// without a raise, and RegularReserve may then be zero too.
type TemporaryRaise struct {
	RegularReserve units.WattHours
	Until          units.UnixMilli
}

// Base returns the floor that the site would have without a share.
func (f Floors) Base() units.WattHours { return max(f.MakerMinimum, f.ClientReserve) }

// Total returns the highest of the three floors.
func (f Floors) Total() units.WattHours {
	base := f.Base()
	return max(base, f.Accounting.GetShareOffset(base)+f.Share)
}
