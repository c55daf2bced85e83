package api

import (
	"fmt"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

// addGaps adds to each scope's totals what its sums leave out, so that an unknown sum is not taken for zero.
func (f *fleetSummary) addGaps(view *round.View) {
	for index := range view.Records {
		row, record := &view.State.Ledger.Rows[index], &view.Records[index]
		if row.State != escrow.Retired && record.IsKnown() {
			addGap(&f.fleet.Totals, view, record)
			addGap(&f.regions[row.Region].Totals, view, record)
		}
	}
}

func addGap(totals *client.Totals, view *round.View, record *contact.Record) {
	if record.Status.Flags&wire.FlagChargeInvalid != 0 && record.IsReachable(view.Now) {
		totals.UnknownChargeCount++
	}
	if totals.ReachableCount > 0 {
		return
	}
	timestamp, stalenessMS := describeAge(view.Time, view.Now.Sub(record.ContactAt))
	if totals.LastContact == nil || stalenessMS < totals.LastContact.StalenessMS {
		totals.LastContact = &client.Contact{Timestamp: timestamp, StalenessMS: stalenessMS}
	}
}

// describeSplit returns the cause of a split and the regions that are cut off, or "" if there is no split.
func describeSplit(view *round.View) string {
	split := view.FindSplit()
	if split == "" {
		return ""
	}
	return strings.Join(append([]string{split}, listCutRegions(view)...), "; ")
}

// describeCutRegions names the cut-off regions, unless a split already does. They can be too small to cause one.
func describeCutRegions(view *round.View) string {
	regions := listCutRegions(view)
	if len(regions) == 0 || view.FindSplit() != "" {
		return ""
	}
	return strings.Join(regions, "; ")
}

// listCutRegions describes each region that has had leases and has no reachable site.
func listCutRegions(view *round.View) (descriptions []string) {
	hadLease, hasContact := make([]bool, len(view.State.Regions)), make([]bool, len(view.State.Regions))
	for index := range view.Records {
		if row := &view.State.Ledger.Rows[index]; row.State != escrow.NeverLeased && row.State != escrow.Retired {
			hadLease[row.Region] = true
			hasContact[row.Region] = hasContact[row.Region] || view.Records[index].IsReachable(view.Now)
		}
	}
	for region, name := range view.State.Regions {
		if hadLease[region] && !hasContact[region] {
			descriptions = append(descriptions, fmt.Sprintf("region %q is cut off", name))
		}
	}
	return descriptions
}
