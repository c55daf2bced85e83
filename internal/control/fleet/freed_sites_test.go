package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

func newConstantLimit(scope scopetree.Scope, discharge, charge units.Watts) Change {
	powers := allowance.Powers{discharge, charge}
	return Change{SetLimit: &allowance.Limit{Name: "feeder", Scope: scope, Base: powers, Default: powers}}
}

func TestChangeThatFreesASiteNeedsThatIntent(t *testing.T) {
	node := scopetree.Scope{Path: "north/node"}
	stop, limit := Change{Stop: &StopRequest{Scope: node}}, newConstantLimit(node, 1, 1)
	for name, changes := range map[string][2]Change{
		"move from a stop":    {stop, {SetGroups: []GroupUpdate{{"c", "other"}, {"b", "other"}}}},
		"move from a limit":   {limit, {SetGroups: []GroupUpdate{{Site: "a"}}}},
		"edit of the group":   {limit, {EditSite: &SiteEdit{Site: "b", Group: new("other")}}},
		"edit of the region":  {stop, {EditSite: &SiteEdit{Site: "b", Region: "south"}}},
		"narrower scope":      {limit, newConstantLimit(scopetree.Scope{Path: "north/node/feeder-1"}, 1, 1)},
		"scope of one site":   {limit, newConstantLimit(scopetree.Scope{SiteID: "a"}, 1, 1)},
		"unlimited direction": {limit, newConstantLimit(node, 1, allowance.Unlimited)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newGroupedState(t)
			require.Nil(t, s.applyChange(3, changes[0]).Refusal)
			before := s.Clone()
			refusal := s.applyChange(4, changes[1]).Refusal
			require.NotNil(t, refusal, "the refusal")
			require.Contains(t, refusal.Reason, "north/node")
			require.Equal(t, before.Sites, s.Sites)
			require.Equal(t, before.Limits.Limits, s.Limits.Limits)
			before.ClusterVersion = 6
			require.Nil(t, tradingState{before, t}.applyChange(5, changes[1]).Refusal, "in cluster version 6")
			changes[1].FreesSites = true
			require.Nil(t, s.applyChange(6, changes[1]).Refusal)
		})
	}
}

func TestChangeThatFreesNoSiteNeedsNoIntent(t *testing.T) {
	s := newGroupedState(t)
	for _, change := range []Change{
		newConstantLimit(scopetree.Scope{SiteID: "b"}, 1, allowance.Unlimited),
		{SetGroups: []GroupUpdate{{"b", "node/feeder-2"}}},
		newConstantLimit(scopetree.Scope{Path: "north/node"}, 5, 5),
		{Stop: &StopRequest{Scope: scopetree.Scope{Path: "north/node"}}},
		{SetGroups: []GroupUpdate{{"a", "node"}, {"c", "node"}, {"d", "other"}}},
		{EditSite: &SiteEdit{Site: "b", RatedPower: 2 * units.Megawatt}},
		newConstantLimit(scopetree.Scope{Path: "north"}, 9, 9),
	} {
		require.Nil(t, s.applyChange(3, change).Refusal)
	}
}

func TestUpgradeCountsNoRetiredSiteThatNeverHadALease(t *testing.T) {
	s := newGroupedState(t)
	s.ClusterVersion = 5
	require.Nil(t, s.applyChange(3, Change{RetireSite: "b"}).Refusal)
	s.applyLeaseRound(4, &Command{ClusterVersion: SupportedVersion})
	require.Nil(t, s.applyChange(5, newConstantLimit(scopetree.Scope{}, 1, 1)).Refusal)
	require.Nil(t, s.Limits.FindRow(1), "row of the retired site")
}
