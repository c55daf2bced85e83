package fleet

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// newGroupedState returns the sites a, b and c in the north, of which a has a lease, and d in the south.
func newGroupedState(t *testing.T) tradingState {
	t.Helper()
	s := tradingState{NewState(), t}
	s.ClusterVersion = SupportedVersion
	sites := []SiteDefinition{
		{ID: "a", Region: "north", Group: "node/feeder-1"}, {ID: "b", Region: "north", Group: "north/node"},
		{ID: "c", Region: "north"}, {ID: "d", Region: "south", Group: "node"},
	}
	for index := range sites {
		sites[index].Capacity, sites[index].RatedPower = units.MegawattHour, units.Megawatt
	}
	require.Nil(t, s.applyChange(1, Change{AddSites: sites}).Refusal)
	s.applyLeaseRound(2, &Command{Renewals: SiteValues[lease.Anchor]{{0, lease.Anchor{BootID: 1, Sequence: 1}}}})
	return s
}

func (s tradingState) applyLeaseRound(second UnixMilli, command *Command) {
	command.Kind, command.Time = KindLease, second*1000
	s.Apply(s.Version.Index+1, 1, command)
}

func (s *State) listSiteIDs(path string) (ids string) {
	scope, _ := s.FindScope(path)
	for site := range s.ListScopeSites(scope) {
		ids += s.Sites[site].ID
	}
	return ids
}

func TestGroupsListTheirSitesAlsoAfterASnapshot(t *testing.T) {
	s := newGroupedState(t)
	moves := []GroupUpdate{{Site: "b"}, {Site: "c", Group: "node/feeder-2/pole"}}
	require.Nil(t, s.applyChange(3, Change{SetGroups: moves}).Refusal)
	restored, err := ReadSnapshot(bytes.NewReader(s.EncodeSnapshot()))
	require.NoError(t, err)
	for _, state := range []*State{s.State, s.Clone(), restored} {
		for path, expected := range map[string]string{
			"north": "abc", "north/node": "ac", "north/node/feeder-1": "a", "north/node/feeder-2": "c", "south/node": "d",
		} {
			assert.Equal(t, expected, state.listSiteIDs(path), path)
		}
	}
}

func TestLeasedSiteChangesItsGroupOnlyAtARenewalOrItsExpiry(t *testing.T) {
	for name, command := range map[string]*Command{
		"renewal": {Renewals: SiteValues[lease.Anchor]{{0, lease.Anchor{BootID: 1, Sequence: 2}}}},
		"expiry":  {Expiries: SiteValues[lease.Anchor]{{0, lease.Anchor{BootID: 1, Sequence: 1}}}},
	} {
		s := newGroupedState(t)
		former := s.GetSiteScope(0)
		require.Nil(t, s.applyChange(3, Change{EditSite: &SiteEdit{Site: "a", Group: new("other")}}).Refusal)
		s.applyChange(4, Change{Stop: &StopRequest{Scope: scopetree.Scope{Path: "north/other"}}})
		s.applyLeaseRound(5, &Command{Expiries: SiteValues[lease.Anchor]{{0, lease.Anchor{BootID: 1}}}})
		assert.Equal(t, "north/node/feeder-1", s.GetPath(0), "before the %s", name)
		s.applyLeaseRound(9, command)
		assert.Equal(t, "a", s.listSiteIDs("north/other"), name)
		assert.True(t, s.Ledger.Rows[0].IsBlocked, "the new group's stop applies after the %s", name)
		assert.Equal(t, []FormerRegion{{Until: 9000, GroupScope: former}}, s.Sites[0].FormerRegions, name)
	}
}

func TestStopOfAGroupCoversASiteWithAPendingMoveIntoIt(t *testing.T) {
	scope := scopetree.Scope{Path: "north/other"}
	move := Change{SetGroups: []GroupUpdate{{"a", "other/feeder"}}}
	edit := Change{EditSite: &SiteEdit{Site: "a", Group: new("other")}}
	stop := Change{Stop: &StopRequest{Scope: scope}}
	for _, changes := range [][]Change{{move, stop}, {stop, move}, {stop, edit}} {
		for _, release := range []Change{
			{Resume: 1}, {SetGroups: []GroupUpdate{{"a", "node/feeder-1"}}, FreesSites: true},
		} {
			s := newGroupedState(t)
			for _, change := range slices.Concat([]Change{{SetGroups: []GroupUpdate{{"c", "other"}}}}, changes) {
				require.Nil(t, s.applyChange(3, change).Refusal)
			}
			require.Equal(t, "north/node/feeder-1", s.GetPath(0))
			assert.True(t, s.Ledger.Rows[0].IsBlocked, "the new group's stop applies during the move")
			assert.True(t, s.Overlaps(scope, "north/node"), "the stop takes a site from the trades of its old group")
			for _, state := range []*State{s.State, s.Clone()} {
				assert.Equal(t, []units.SiteIndex{0, 2}, slices.Collect(state.ListSitesIn(scope)))
			}
			require.Nil(t, s.applyChange(4, release).Refusal)
			assert.False(t, s.Ledger.Rows[0].IsBlocked)
		}
	}
}

func TestStopOfTheFormerGroupCoversASiteUntilItsMoveEnds(t *testing.T) {
	s := newGroupedState(t)
	require.Nil(t, s.applyChange(3, Change{Stop: &StopRequest{Scope: scopetree.Scope{Path: "north/node"}}}).Refusal)
	require.Nil(t, s.applyChange(4, Change{SetGroups: []GroupUpdate{{"a", "other"}}, FreesSites: true}).Refusal)
	require.True(t, s.Ledger.Rows[0].IsBlocked, "during the move")
	s.applyLeaseRound(9, &Command{Renewals: SiteValues[lease.Anchor]{{0, lease.Anchor{BootID: 1, Sequence: 2}}}})
	require.Equal(t, "north/other", s.GetPath(0))
	assert.False(t, s.Ledger.Rows[0].IsBlocked, "the former group's stop ends with the move")
}

func TestSiteLeavesItsGroupWithItsRegion(t *testing.T) {
	s := newGroupedState(t)
	require.Nil(t, s.applyChange(3, Change{EditSite: &SiteEdit{Site: "b", Region: "south"}}).Refusal)
	require.Nil(t, s.applyChange(4, Change{EditSite: &SiteEdit{Site: "d", Region: "east", Group: new("x")}}).Refusal)
	assert.Equal(t, []string{"south", "east/x"}, []string{s.GetPath(1), s.GetPath(3)})
	assert.Equal(t, "a", s.listSiteIDs("north/node"))
	assert.Empty(t, s.listSiteIDs("south/node"))
}

func TestInvalidGroupMovesNoSite(t *testing.T) {
	for group, expected := range map[string]string{
		"south/node": `is in region "south"`, "a/b/c/d": "has 5 levels", "a//b": `invalid name ""`, "a b": "invalid name",
	} {
		s := newGroupedState(t)
		groups := slices.Clone(s.Groups)
		refusal := s.applyChange(3, Change{SetGroups: []GroupUpdate{{"b", "new"}, {"c", group}}}).Refusal
		require.NotNil(t, refusal, group)
		assert.Contains(t, refusal.Reason, expected)
		assert.Equal(t, groups, s.Groups)
		assert.Equal(t, "north/node", s.GetPath(1))
	}
}

func TestNumberOfGroupsWithOpenTradesIsLimited(t *testing.T) {
	s := newGroupedState(t)
	placeOrder := func(number int) *Refusal {
		path := fmt.Sprint("north/g", number)
		s.createGroup(path)
		return s.applyChange(3, Change{PlaceOrder: &OrderRequest{Region: path}}).Refusal
	}
	for number := range maxTradedGroupCount {
		require.Nil(t, placeOrder(number))
	}
	assert.Nil(t, placeOrder(0), "an order that replaces another")
	assert.Equal(t, RefusedCapacity, placeOrder(maxTradedGroupCount).Code)
}

// A refusal is saved state, so a voter of a6bdb883 and an upgraded one would otherwise diverge.
func TestUnknownPathIsRefusedAsARegionBeforeGroupsExist(t *testing.T) {
	s := tradingState{NewState(), t}
	order := Change{PlaceOrder: &OrderRequest{Region: "north/a", Power: 1}}
	s.ClusterVersion = 5
	assert.Equal(t, `region "north/a" does not exist`, s.applyChange(1, order).Refusal.Reason)
	s.ClusterVersion = SupportedVersion
	assert.Equal(t, `group "north/a" does not exist`, s.applyChange(2, order).Refusal.Reason)
}

func TestOfflineScheduleOfAnUnknownScopeIsNotFound(t *testing.T) {
	s := newGroupedState(t)
	submitSchedule := func(path string) *Refusal {
		change := newSchedule(path, ScheduleInterval{0, 60_000, 5})
		change.SetSchedule.Region, change.SetSchedule.OfflineDuration = path, new(time.Minute)
		return s.applyChange(3, change).Refusal
	}
	require.Nil(t, submitSchedule("north/node"))
	require.Equal(t, RefusedNotFound, submitSchedule("typo").Code)
}
