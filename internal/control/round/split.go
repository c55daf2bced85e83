package round

import (
	"fmt"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

// minSplitRegionSize is the smallest region whose silence can split the fleet (E5).
const minSplitRegionSize = 10

// siteTally sums a set of sites. Share that a standby call released counts as its site's until the refill, or the call
// itself would split the fleet.
type siteTally struct {
	count        int
	shares       units.WattHours
	regionCounts []int
}

func newSiteTally(view *View) siteTally {
	return siteTally{regionCounts: make([]int, len(view.State.Regions))}
}

// addSite leaves out a site from which no contact is expected.
func (t *siteTally) addSite(v *View, index units.SiteIndex) {
	row := &v.State.Ledger.Rows[index]
	if !row.IsContactExpected() {
		return
	}
	t.count++
	t.shares += max(row.Confirmed, v.State.Sites[index].ShareBeforeCalls)
	t.regionCounts[row.Region]++
}

func (t *siteTally) addTally(other *siteTally) {
	t.count, t.shares = t.count+other.count, t.shares+other.shares
	for region, count := range other.regionCounts {
		t.regionCounts[region] += count
	}
}

func exceedsPercent[T int | units.WattHours](part, total T, percent float64) bool {
	return float64(part)*100 > float64(total)*percent
}

// FindSplit describes the split among the sites that are out of contact. It returns "" if there is none.
func (v *View) FindSplit() string {
	type knownSplit string
	return string(Memoize(v, func(v *View) knownSplit {
		split, _ := v.findSplitBy(func(record *contact.StatusRecord) bool {
			return !v.Watermarks.IsSurelyOutOfContact(record, v.Now)
		})
		return knownSplit(split)
	}))
}

// DescribeLateness returns "" unless most nodes are late, or a late one keeps FindSplit from naming a split.
func (v *View) DescribeLateness() string {
	if count := v.Watermarks.CountWithheldSites(); count > 0 {
		return fmt.Sprintf("the fleet is too large for the leader, so up to %d sites count as silent and get no lease",
			count)
	}
	if v.Watermarks.CountLateNodes(v.Now) > 0 && v.FindSplit() == "" {
		split, _ := v.findSplitBy(func(record *contact.StatusRecord) bool {
			return !v.Watermarks.IsOutOfContact(record, v.Now)
		})
		if split != "" {
			return "the center is behind, and cannot tell whether that or a split is why " + split
		}
	}
	if v.Watermarks.IsCongested() {
		return "the center cannot carry its load, so orders wait for lease renewals; add cores or gateways"
	}
	if v.Watermarks.AreMostNodesLate(v.Now) {
		return "the center is behind, so statuses and lease renewals are late"
	}
	return ""
}

// sumExpectedSites returns the tally of the sites from which contact is expected. Callers must not change it.
func (v *View) sumExpectedSites() *siteTally {
	return Memoize(v, func(v *View) *siteTally {
		return new(v.sumSites(func(units.SiteIndex) bool { return true }))
	})
}

// sumSites returns the tally of the sites that isIncluded accepts, which it calls concurrently.
func (v *View) sumSites(isIncluded func(units.SiteIndex) bool) siteTally {
	total := newSiteTally(v)
	for _, part := range MapSites(v, func(first, end units.SiteIndex) siteTally {
		part := newSiteTally(v)
		for index := first; index < end; index++ {
			if isIncluded(index) {
				part.addSite(v, index)
			}
		}
		return part
	}) {
		total.addTally(&part)
	}
	return total
}

// findSplitBy is judgeSplit for the sites without hasContact, which it calls concurrently.
func (v *View) findSplitBy(hasContact func(*contact.StatusRecord) bool) (split string, minConfirmed units.WattHours) {
	silent := v.sumSites(func(index units.SiteIndex) bool { return !hasContact(&v.Records[index]) })
	if silent.count == 0 {
		return "", 0
	}
	return v.judgeSplit(&silent, v.sumExpectedSites())
}

// judgeSplit applies the split thresholds. The fleet's applies to the number of sites and to their confirmed share (E5).
// Without a split, minConfirmed is the Ledger.Confirmed below which the same silent sites might make one.
func (v *View) judgeSplit(silent, total *siteTally) (split string, minConfirmed units.WattHours) {
	if exceedsPercent(silent.count, total.count, v.State.Split.FleetPercent) {
		return fmt.Sprintf("%d of %d sites are out of contact", silent.count, total.count), 0
	}
	for region, count := range total.regionCounts {
		if count >= minSplitRegionSize &&
			exceedsPercent(silent.regionCounts[region], count, v.State.Split.RegionPercent) {
			return fmt.Sprintf("%d of %d sites in region %q are out of contact",
				silent.regionCounts[region], count, v.State.Regions[region]), 0
		}
	}
	if exceedsPercent(silent.shares, total.shares, v.State.Split.FleetPercent) {
		return fmt.Sprintf("sites that hold %.3f of %.3f MWh of confirmed shares are out of contact",
			silent.shares.MWh(), total.shares.MWh()), 0
	}
	if silent.count == 0 {
		return "", 0
	}
	// Ledger.Confirmed is after discharge losses, so it falls by less than the shares do.
	slack := total.shares - units.WattHours(float64(silent.shares)*100/v.State.Split.FleetPercent)
	return "", v.State.Ledger.Confirmed - slack/2
}
