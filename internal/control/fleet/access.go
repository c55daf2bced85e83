package fleet

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// SiteAccess is what a node needs to admit a site and to bound its readings.
type SiteAccess struct {
	Index      units.SiteIndex
	Capacity   units.WattHours
	RatedPower units.Watts
	Key        SiteKey
	IsRetired  bool
}

// GetAccess returns the access of the site at index.
func (s *State) GetAccess(index units.SiteIndex) SiteAccess {
	row := &s.Ledger.Rows[index]
	return SiteAccess{
		Index: index, Capacity: row.Capacity, RatedPower: s.Sites[index].RatedPower,
		Key: s.GetCredential(index).SiteKey, IsRetired: row.State == escrow.Retired,
	}
}
