package api

import (
	"fmt"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/replication/replica"
)

// addLiveDetails adds to each scope's totals what only the fleet status shows: what its sites can still do, and
// what its sums leave out, so that an unknown sum is not taken for zero.
func (f *fleetSummary) addLiveDetails(view *round.View) {
	for index := range view.Records {
		row, record := &view.State.Ledger.Rows[index], &view.Records[index]
		if row.State == escrow.Retired || row.Service == escrow.OutOfService || !record.IsKnown() {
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

func addLastContact(totals *client.Totals, view *round.View, record *contact.StatusRecord) {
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
	return strings.Join(append([]string{split}, convertAll(listCutRegions(view), describeCutRegion)...), "; ")
}

// findSplit returns the split, with the regions of the sites that are out of contact.
func findSplit(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	message := describeSplit(view)
	if message == "" {
		return "", alarmlog.Scope{}
	}
	var silent alarmlog.Scope
	for site := range units.SiteIndex(len(view.Records)) {
		if isOutOfContact(view, site) {
			addSiteToScope(&silent, view, site)
		}
	}
	return message, alarmlog.Scope{Regions: silent.Regions}
}

// isOutOfContact ignores a site that has never had a lease, is retired or is out of service.
func isOutOfContact(view *round.View, site units.SiteIndex) bool {
	return view.State.Ledger.Rows[site].IsContactExpected() && !view.Records[site].IsReachable(view.Now)
}

// findCutRegions names the cut-off regions, unless a split already does. They can be too small to cause one.
func findCutRegions(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	regions := listCutRegions(view)
	if len(regions) == 0 || view.FindSplit() != "" {
		return "", alarmlog.Scope{}
	}
	return strings.Join(convertAll(regions, describeCutRegion), "; "), alarmlog.Scope{Regions: regions}
}

func describeCutRegion(name string) string { return fmt.Sprintf("region %q is cut off", name) }

// listCutRegions returns each region that has had leases and has no reachable site.
func listCutRegions(view *round.View) (names []string) {
	hadLease, hasContact := make([]bool, len(view.State.Regions)), make([]bool, len(view.State.Regions))
	for index := range view.Records {
		if row := &view.State.Ledger.Rows[index]; row.IsContactExpected() {
			hadLease[row.Region] = true
			hasContact[row.Region] = hasContact[row.Region] || view.Records[index].IsReachable(view.Now)
		}
	}
	for region, name := range view.State.Regions {
		if hadLease[region] && !hasContact[region] {
			names = append(names, name)
		}
	}
	return names
}
