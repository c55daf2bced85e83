package round

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestSweepMarksReportingSitesOnlyDuringAndAfterAPlannersResult(t *testing.T) {
	const siteCount, stepCount = 1000, 10
	var sweep sweepState
	var now units.Instant
	sweep.timeDependent.add(777)
	listMarkedSites := func(includesAll bool) []units.SiteIndex {
		var changed siteSet
		for range stepCount {
			now = now.Add(sweepPeriod / stepCount)
			sweep.advance(now, siteCount, siteCount, includesAll, &changed)
		}
		return slices.Collect(changed.listBelow(siteCount))
	}
	require.Equal(t, []units.SiteIndex{777}, listMarkedSites(false))
	require.Len(t, listMarkedSites(true), siteCount)
	require.Len(t, listMarkedSites(false), siteCount, "the period after the result")
	require.Equal(t, []units.SiteIndex{777}, listMarkedSites(false))
}
