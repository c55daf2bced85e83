package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCohortsSeparateTheSitesOfEachCutAndOrder(t *testing.T) {
	source, err := Parse([]byte(`
duration: 10s
gateways: 1
fleet: {synthetic: true, regions: {a: 40, b: 30, c: 20, d: 10}}
events:
  - {at: 1s, action: isolate_sites, sites: {region: a}}
  - {at: 2s, action: isolate_sites, sites: {region: a, percent: 25}}
  - {at: 3s, action: order, region: b, power_mw: 1}`))
	require.NoError(t, err)
	plan := NewSetup(source)
	countSites := func(cohorts []int) (siteCount int) {
		for _, cohort := range cohorts {
			siteCount += plan.Cohorts[cohort].SiteCount
		}
		return siteCount
	}
	require.Len(t, plan.Cohorts, 4)
	require.Equal(t, 40, countSites(plan.ListCohorts(plan.EventSites[0])))
	require.Equal(t, 10, countSites(plan.ListCohorts(plan.EventSites[1])))
	ordered, other := plan.Cohorts[plan.Sites[40].Cohort], plan.Cohorts[plan.Sites[99].Cohort]
	require.Equal(t, []any{"b", 30, "", 30}, []any{ordered.Region, ordered.SiteCount, other.Region, other.SiteCount})
}

func TestCohortsRefuseWhatTheyCannotRun(t *testing.T) {
	const (
		synthetic = "duration: 10s\ngateways: 1\nfleet: {synthetic: true, regions: {a: 4}}\n"
		routed    = "duration: 10s\nfleet: {regions: {a: 4}}\n"
	)
	for text, expected := range map[string]string{
		"duration: 10s\nfleet: {synthetic: true, regions: {a: 4}}":                                                  "with fleet.synthetic: gateways is 0",
		synthetic + "churn: {offline_percent: 25}":                                                                  "churn is not supported",
		synthetic + "events: [{action: kill_replica, replica: 3}]":                                                  "events[0].replica with a gateway",
		synthetic + "events: [{action: kill_sites, sites: {region: a}}]":                                            `events[0].action is "kill_sites"`,
		routed + "network: {routed_cuts: true, round_trip: 10ms}":                                                   "with network.routed_cuts: a delay",
		routed + "network: {routed_cuts: true, loss_percent: 1}":                                                    "a packet relay is not supported",
		routed + "network: {routed_cuts: true}\nevents: [{action: isolate_sites, sites: {region: a}, position: 1}]": "position",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}
