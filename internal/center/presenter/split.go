package presenter

import (
	"fmt"
	"strings"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// DescribeSplit returns the cause of a split and the regions that are cut off, or "" if there is no split.
func DescribeSplit(view *round.View) string {
	split := view.FindSplit()
	if split == "" {
		return ""
	}
	return strings.Join(append([]string{split}, ConvertAll(ListCutRegions(view), DescribeCutRegion)...), "; ")
}

// IsOutOfContact ignores a site that has never had a lease, is retired or is out of service. A delay of the
// center is no loss of contact.
func IsOutOfContact(view *round.View, site units.SiteIndex) bool {
	return view.State.Ledger.Rows[site].IsContactExpected() &&
		view.Watermarks.IsSurelyOutOfContact(&view.Records[site], view.Now)
}

// DescribeCutRegion returns the message for a region of ListCutRegions.
func DescribeCutRegion(name string) string { return fmt.Sprintf("region %q is cut off", name) }

// ListCutRegions returns each region that has had leases, and whose sites are all out of contact.
func ListCutRegions(view *round.View) (names []string) {
	hadLease, hasContact := make([]bool, len(view.State.Regions)), make([]bool, len(view.State.Regions))
	for index := range view.Records {
		if row := &view.State.Ledger.Rows[index]; row.IsContactExpected() {
			hadLease[row.Region] = true
			hasContact[row.Region] = hasContact[row.Region] || !IsOutOfContact(view, units.SiteIndex(index))
		}
	}
	for region, name := range view.State.Regions {
		if hadLease[region] && !hasContact[region] {
			names = append(names, name)
		}
	}
	return names
}
