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

// addLiveDetails adds to each scope's totals what only the fleet status shows: what its sites can still do, and
// what its sums leave out, so that an unknown sum is not taken for zero.
func (f *fleetSummary) addLiveDetails(view *round.View) {
	for index := range view.Records {
		row, record := &view.State.Ledger.Rows[index], &view.Records[index]
		if row.State == escrow.Retired || !record.IsKnown() {
			continue
		}
		for _, totals := range [...]*client.Totals{&f.fleet.Totals, &f.regions[row.Region].Totals} {
			if record.IsReachable(view.Now) {
				addOffer(totals, view.GetCapacity(record.Site), &record.Status)
			} else if totals.ReachableCount == 0 {
				addLastContact(totals, view, record)
			}
		}
	}
}

func addOffer(totals *client.Totals, capacity client.WattHours, status *wire.Status) {
	totals.MinPower += status.Available.Min
	totals.MaxPower += status.Available.Max
	if status.Flags&wire.FlagChargeInvalid != 0 {
		totals.UnknownChargeCount++
	} else {
		totals.FreeCapacity += max(capacity-status.Charge, 0)
	}
}

func addLastContact(totals *client.Totals, view *round.View, record *contact.Record) {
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
