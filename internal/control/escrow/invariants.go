package escrow

import (
	"fmt"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// CheckInvariants returns an error if a row counts more than its share, or a total differs from the sum of the rows.
func (l *Ledger) CheckInvariants() error {
	expected := Ledger{RegionConfirmed: make([]units.WattHours, len(l.RegionConfirmed))}
	for site := range l.Rows {
		row := &l.Rows[site]
		if err := row.checkInvariants(len(l.RegionConfirmed)); err != nil {
			return fmt.Errorf("site %d: %w", site, err)
		}
		expected.addToTotals(row, 1)
	}
	for region := range l.RegionConfirmed {
		if actual, sum := l.GetRegionDeliverable(region), expected.GetRegionDeliverable(region); actual != sum &&
			l.RegionConfirmed[region] == expected.RegionConfirmed[region] {
			return fmt.Errorf("the deliverable total of region %d is %d Wh, expected %d Wh", region, actual, sum)
		}
	}
	switch shareCapacity := l.computeShareCapacity(l.Policy.Accounting); {
	case l.Confirmed != expected.Confirmed:
		return fmt.Errorf("the confirmed total is %d Wh, expected %d Wh", l.Confirmed, expected.Confirmed)
	case l.Enforced != expected.Enforced:
		return fmt.Errorf("the enforced total is %d Wh, expected %d Wh", l.Enforced, expected.Enforced)
	case !slices.Equal(l.RegionConfirmed, expected.RegionConfirmed):
		return fmt.Errorf("the regional totals are %d Wh, expected %d Wh", l.RegionConfirmed, expected.RegionConfirmed)
	case l.Blocked.Confirmed != expected.Blocked.Confirmed || l.Blocked.Enforced != expected.Blocked.Enforced:
		return fmt.Errorf("the blocked totals are %+v Wh, expected %+v Wh", l.Blocked, expected.Blocked)
	case l.ShareCapacity != shareCapacity:
		return fmt.Errorf("the share capacity is %d Wh, expected %d Wh", l.ShareCapacity, shareCapacity)
	case l.ActiveCommitment > l.Policy.Commitment:
		return fmt.Errorf("the active commitment of %d Wh exceeds the commitment of %d Wh",
			l.ActiveCommitment, l.Policy.Commitment)
	}
	return nil
}

func (r *Row) checkInvariants(regionCount int) error {
	switch {
	case r.Region < 0 || r.Region >= regionCount:
		return fmt.Errorf("region %d is outside [0, %d)", r.Region, regionCount)
	case r.Confirmed < 0 || r.Confirmed > r.Granted:
		return fmt.Errorf("the confirmed share of %d Wh is outside [0, %d] Wh", r.Confirmed, r.Granted)
	case r.Counted && r.State != Leased:
		return fmt.Errorf("the share is counted in lease state %d", r.State)
	case r.ActiveBase > r.GetBase():
		return fmt.Errorf("the active base of %d Wh exceeds the base of %d Wh", r.ActiveBase, r.GetBase())
	}
	return nil
}
