package fleet

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// SumUnheardReserve returns the saved shares of the sites that have acknowledged nothing since a recovery. The ledger
// omits them, although the sites keep their floors. It passes over the fleet only in a deficit, and is 0 otherwise.
func (s *State) SumUnheardReserve() (sum units.WattHours) {
	if s.Version.Epoch <= lease.FirstEpoch || s.Ledger.GetDeficit() == 0 {
		return 0
	}
	for index := range s.Ledger.Rows {
		if row := &s.Ledger.Rows[index]; row.Acknowledged.Version == (lease.Version{}) && row.State != escrow.Retired {
			sum += row.Delivery.ComputeReserve(row.Granted)
		}
	}
	return sum
}

// ComputeKnownDeficit returns the part of the ledger's deficit that SumUnheardReserve does not explain.
func (s *State) ComputeKnownDeficit() units.WattHours {
	return max(s.Ledger.GetDeficit()-s.SumUnheardReserve(), 0)
}
