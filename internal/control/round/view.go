package round

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// minSplitRegionSize is the smallest region whose silence can split the fleet (E5).
const minSplitRegionSize = 10

// View is read-only access to a replica at one instant. It is valid until the replica next changes.
type View struct {
	State *fleet.State
	// Records holds each site's newest live status, by site index.
	Records []contact.Record
	// Now is on the clock of the instants in Records. Time is the fleet's calendar time.
	Now  units.Instant
	Time time.Time
	// Divergences lists the nodes whose state differs from this one's, and OutdatedVoters those that await an upgrade.
	Divergences    []contact.Divergence
	OutdatedVoters []units.NodeID
}

// GetView returns a view of the replica.
func (r *Replica) GetView(at contact.Time) *View {
	return &View{
		State: r.State, Records: r.Contacts.Records[:len(r.State.Sites)], Now: at.Now, Time: r.Contacts.GetFleetTime(at),
		Divergences: r.Agreement.Divergences, OutdatedVoters: r.ListOutdatedVoters(),
	}
}

// GetLeasedShare returns a site's contribution to the leased reserve (E6).
func (v *View) GetLeasedShare(site units.SiteIndex) units.WattHours {
	if row := &v.State.Ledger.Rows[site]; row.Counted && v.Records[site].HasLease(v.Now) {
		return row.Confirmed
	}
	return 0
}

// FindSplit describes the split among unreachable sites. It returns "" if there is none.
func (v *View) FindSplit() string {
	return v.findSplitBy(func(record *contact.Record) bool { return record.IsReachable(v.Now) })
}

// findSplitBy applies the split thresholds to the sites that have ever had a lease and are not retired.
func (v *View) findSplitBy(hasContact func(*contact.Record) bool) string {
	type tally struct{ siteCount, silentCount int }
	var total tally
	regions := make([]tally, len(v.State.Regions))
	for index := range v.Records {
		row := &v.State.Ledger.Rows[index]
		if row.State == escrow.NeverLeased || row.State == escrow.Retired {
			continue
		}
		total.siteCount++
		regions[row.Region].siteCount++
		if !hasContact(&v.Records[index]) {
			total.silentCount++
			regions[row.Region].silentCount++
		}
	}
	exceeds := func(t tally, percent float64) bool { return float64(t.silentCount)*100 > float64(t.siteCount)*percent }
	if exceeds(total, v.State.Split.FleetPercent) {
		return fmt.Sprintf("%d of %d sites are out of contact", total.silentCount, total.siteCount)
	}
	for index, region := range regions {
		if region.siteCount >= minSplitRegionSize && exceeds(region, v.State.Split.RegionPercent) {
			return fmt.Sprintf("%d of %d sites in region %q are out of contact", region.silentCount, region.siteCount, v.State.Regions[index])
		}
	}
	return ""
}
