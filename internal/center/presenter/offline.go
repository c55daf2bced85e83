package presenter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// maxNamedOfflineSiteCount bounds the sites that a warning names.
const maxNamedOfflineSiteCount = 10

// ConvertOfflineSites returns the sum over sites, and at most maxCount of them, latest end first.
func ConvertOfflineSites(
	view *round.View, sites []round.OfflineSite, maxCount int,
) (sum client.OfflineBounds, listed []client.OfflineSite) {
	sites = slices.SortedStableFunc(slices.Values(sites), func(x, y round.OfflineSite) int {
		return cmp.Compare(y.LatestEnd, x.LatestEnd)
	})
	for _, site := range sites {
		sum.MinPower, sum.MaxPower = sum.MinPower+site.Power.Min, sum.MaxPower+site.Power.Max
		sum.Unconfirmed, sum.Remaining = sum.Unconfirmed+site.Unconfirmed, sum.Remaining+site.Remaining
		sum.LatestEnd = sites[0].LatestEnd.Time()
	}
	return sum, ConvertAll(sites[:min(len(sites), maxCount)], func(site round.OfflineSite) client.OfflineSite {
		return client.OfflineSite{SiteID: view.State.Sites[site.Site].ID, OfflineBounds: client.OfflineBounds{
			MinPower: site.Power.Min, MaxPower: site.Power.Max, LatestEnd: site.LatestEnd.Time(),
			Unconfirmed: site.Unconfirmed, Remaining: site.Remaining,
		}}
	})
}

// DescribeOfflineSites says what sites may still do, and until when. It returns "" for no sites.
func DescribeOfflineSites(view *round.View, sites []round.OfflineSite) string {
	if len(sites) == 0 {
		return ""
	}
	sum, listed := ConvertOfflineSites(view, sites, maxNamedOfflineSiteCount)
	names := ConvertAll(listed, func(site client.OfflineSite) string {
		return fmt.Sprintf("%s until %s", site.SiteID, site.LatestEnd.Format(time.RFC3339))
	})
	if len(sites) > len(listed) {
		names = append(names, "and the others that `zephra offline` lists")
	}
	return fmt.Sprintf("the change cannot reach %d sites that keep their offline timetables and floors, "+
		"at %.3f to %.3f MW in all: %s", len(sites), sum.MinPower.MW(), sum.MaxPower.MW(), strings.Join(names, ", "))
}

// DescribeUnknownTimetables returns the warning for a trade whose scope has sites of View.ListUnknownTimetables, or "".
func DescribeUnknownTimetables(view *round.View, sites []units.SiteIndex, latestEnd fleet.UnixMilli) string {
	if len(sites) == 0 {
		return ""
	}
	var ratedPower units.Watts
	var names []string
	for index, site := range sites {
		ratedPower += view.State.Sites[site].RatedPower
		if index < maxNamedOfflineSiteCount {
			names = append(names, view.State.Sites[site].ID)
		}
	}
	if len(sites) > len(names) {
		names = append(names, fmt.Sprintf("and %d others", len(sites)-len(names)))
	}
	return fmt.Sprintf("%d sites have had no contact since the recovery, and may deliver offline timetables that it "+
		"lost on top of any trade, at up to %.3f MW in either direction until %s: %s",
		len(sites), ratedPower.MW(), latestEnd.Add(maxRounding).FormatRFC3339(), strings.Join(names, ", "))
}
