package fleet

import (
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/protocol/lease"
)

// importBoundLead covers the error of calendar time, and the time until the next entry and the site's response.
const importBoundLead = allowance.CalendarGuard + lease.RenewalInterval + lease.ReportInterval

// BoundsImports reports whether a limit may have allowance.Limit.BoundsImport.
func (s *State) BoundsImports() bool { return s.hasVersion7() }

// updateImportBound follows the limit that bounds a site's import as time passes, and ends with it.
func (t *transaction) updateImportBound() {
	previous, now := t.Economics.ImportBound, t.command.Time
	if previous.LimitName == "" || now == 0 {
		return
	}
	var next commercial.ImportBound
	if limit := t.FindLimit(previous.LimitName); limit != nil && limit.BoundsImport {
		site, exists := t.FindSite(limit.Scope.SiteID)
		next.LimitName, next.Site = limit.Name, site
		power := limit.GetLowest(now.Add(-allowance.CalendarGuard), now.Add(importBoundLead))[allowance.Charge]
		if exists && power != allowance.Unlimited {
			next.Import = lease.MeterLimit{IsSet: true, Power: power}
		}
	}
	if next == previous {
		return
	}
	t.Economics.ImportBound = next
	t.Schedules.Revision++ // A verdict that is in flight has not seen this change (D4).
	for _, bound := range []commercial.ImportBound{previous, next} {
		if bound.Import.IsSet {
			t.issueAllowance(bound.Site)
		}
	}
}
