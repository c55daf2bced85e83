package round

import (
	"fmt"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

// minSplitRegionSize is the smallest region whose silence can split the fleet (E5).
const minSplitRegionSize = 10

// silentFraction sums one quantity over a set of sites, and over those of them that are out of contact.
type silentFraction[T int | units.WattHours] struct{ silent, total T }

func (f *silentFraction[T]) add(amount T, isSilent bool) {
	f.total += amount
	if isSilent {
		f.silent += amount
	}
}

func (f *silentFraction[T]) exceeds(percent float64) bool {
	return float64(f.silent)*100 > float64(f.total)*percent
}

// FindSplit describes the split among the sites that are out of contact. It returns "" if there is none.
func (v *View) FindSplit() string {
	type knownSplit string
	return string(Memoize(v, func(v *View) knownSplit {
		split, _ := v.findSplitBy(func(record *contact.StatusRecord) bool {
			return !v.Watermarks.IsOutOfContact(record, v.Now)
		})
		return knownSplit(split)
	}))
}

// findSplitBy applies the split thresholds to the sites from which contact is expected.
// The fleet's threshold applies to their number and to their confirmed share (E5). Share that a standby call
// released counts as its site's until the refill, or the call itself would split the fleet.
// Without a split, minConfirmed is the Ledger.Confirmed below which the same silent sites might make one.
func (v *View) findSplitBy(hasContact func(*contact.StatusRecord) bool) (split string, minConfirmed units.WattHours) {
	var sites silentFraction[int]
	var shares silentFraction[units.WattHours]
	regions := make([]silentFraction[int], len(v.State.Regions))
	for index := range v.Records {
		row := &v.State.Ledger.Rows[index]
		if !row.IsContactExpected() {
			continue
		}
		isSilent := !hasContact(&v.Records[index])
		sites.add(1, isSilent)
		shares.add(max(row.Confirmed, v.State.Sites[index].ShareBeforeCalls), isSilent)
		regions[row.Region].add(1, isSilent)
	}
	if sites.exceeds(v.State.Split.FleetPercent) {
		return fmt.Sprintf("%d of %d sites are out of contact", sites.silent, sites.total), 0
	}
	for index, region := range regions {
		if region.total >= minSplitRegionSize && region.exceeds(v.State.Split.RegionPercent) {
			return fmt.Sprintf("%d of %d sites in region %q are out of contact",
				region.silent, region.total, v.State.Regions[index]), 0
		}
	}
	if shares.exceeds(v.State.Split.FleetPercent) {
		return fmt.Sprintf("sites that hold %.3f of %.3f MWh of confirmed shares are out of contact",
			shares.silent.MWh(), shares.total.MWh()), 0
	}
	if sites.silent == 0 {
		return "", 0
	}
	// Ledger.Confirmed is after discharge losses, so it falls by less than the shares do.
	slack := shares.total - units.WattHours(float64(shares.silent)*100/v.State.Split.FleetPercent)
	return "", v.State.Ledger.Confirmed - slack/2
}
