package alarming

import (
	"strings"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// findSplit returns the split, with the regions of the sites that are out of contact.
func findSplit(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	message := presenter.DescribeSplit(view)
	if message == "" {
		return "", alarmlog.Scope{}
	}
	var silent alarmlog.Scope
	for site := range units.SiteIndex(len(view.Records)) {
		if presenter.IsOutOfContact(view, site) {
			addSiteToScope(&silent, view, site)
		}
	}
	return message, alarmlog.Scope{Regions: silent.Regions}
}

// findCutRegions names the cut-off regions, unless a split already does. They can be too small to cause one.
func findCutRegions(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	regions := presenter.ListCutRegions(view)
	if len(regions) == 0 || view.FindSplit() != "" {
		return "", alarmlog.Scope{}
	}
	descriptions := presenter.ConvertAll(regions, presenter.DescribeCutRegion)
	return strings.Join(descriptions, "; "), alarmlog.Scope{Regions: regions}
}
