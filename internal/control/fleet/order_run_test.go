package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// Entries of cluster version 2 must replay to the whole power of the region.
func TestRunOfARegionalOrderLeavesOutTheFleetsSale(t *testing.T) {
	for version, expected := range map[ClusterVersion]units.Watts{2: 900_000, 3: 100_000} {
		s := tradingState{NewState(), t}
		s.Regions, s.ClusterVersion = []string{"north", "south"}, version
		s.applyChange(1, newSchedule("a", ScheduleInterval{1_000, 60_000, 1_000_000}))
		s.applyChange(1, Change{PlaceOrder: &OrderRequest{Region: "north", Power: 100_000}})
		sample := &Command{Kind: KindDispatch, Time: 2_000, RegionPower: []units.Watts{900_000, 200_000}}
		s.Apply(s.Version.Index+1, 1, sample)
		require.Equal(t, expected, s.Orders.Open[0].Run.GetMeanPower(), "cluster version %d", version)
	}
}

func TestOrderEndsAtItsSuccessorsStartWithoutAnEntry(t *testing.T) {
	for version, expectedEnd := range map[ClusterVersion]UnixMilli{3: 5_000, 4: 3_000} {
		s := tradingState{NewState(), t}
		s.Regions, s.ClusterVersion = []string{"north"}, version
		s.applyChange(1, Change{PlaceOrder: &OrderRequest{Power: 300, Duration: 4 * time.Second}})
		s.applyChange(1, Change{PlaceOrder: &OrderRequest{Power: 100, Start: 3_000}})
		s.Apply(s.Version.Index+1, 1, &Command{Kind: KindDispatch, Time: 5_000, RegionPower: []units.Watts{100}})
		replaced := s.Orders.Find(1)
		require.Equal(t, []RunPeriod{{1_000, expectedEnd}}, replaced.ListRuns(), "cluster version %d", version)
		require.Equal(t, expectedEnd, replaced.Run.SampledUntil, "cluster version %d", version)
		require.Equal(t, version == 4, replaced.GetReportedState() == OrderReplaced, "cluster version %d", version)
	}
}

func TestRunOfAnOrderLeavesOutTheSignalFromVersion4(t *testing.T) {
	for version, expected := range map[ClusterVersion]units.Watts{3: 2_160_000, 4: 360_000} {
		s := tradingState{NewState(), t}
		s.Regions, s.ClusterVersion = []string{"north"}, version
		s.applyChange(1, Change{PlaceOrder: &OrderRequest{Power: 360_000}})
		s.applyChange(1, Change{SetSignal: &SignalValue{Power: 1_800_000, Timeout: 10 * time.Second}})
		s.Apply(s.Version.Index+1, 1, &Command{Kind: KindDispatch, Time: 2_000, RegionPower: []units.Watts{2_160_000}})
		require.Equal(t, expected, s.Orders.Open[0].Run.GetMeanPower(), "cluster version %d", version)
	}
}

// The region carries the fleet's signal, while the other region charges for the fleet's order.
func TestRunOfARegionalOrderLeavesOutAnOpposedFleetSignalFromVersion6(t *testing.T) {
	for version, expected := range map[ClusterVersion]units.Watts{5: 300_000, 6: 200_000} {
		s := tradingState{NewState(), t}
		s.Regions, s.ClusterVersion = []string{"north", "south"}, version
		s.applyChange(1, Change{PlaceOrder: &OrderRequest{Region: "north", Power: 200_000}})
		s.applyChange(1, Change{PlaceOrder: &OrderRequest{Power: -500_000}})
		s.applyChange(1, Change{SetSignal: &SignalValue{Power: 100_000, Timeout: 10 * time.Second}})
		sample := &Command{Kind: KindDispatch, Time: 2_000, RegionPower: []units.Watts{300_000, -700_000}}
		s.Apply(s.Version.Index+1, 1, sample)
		require.Equal(t, expected, s.Orders.Find(1).Run.GetMeanPower(), "cluster version %d", version)
	}
}

// One scope delivers its sale and the purchase around it, while the order of the other yields.
func TestRunOfAnOrderYieldsToAnotherScopesSaleFromVersion7(t *testing.T) {
	for _, isInGroups := range []bool{false, true} {
		for version, expected := range map[ClusterVersion]units.Watts{6: 546_000, 7: 0} {
			s := tradingState{NewState(), t}
			s.Regions, s.ClusterVersion = []string{"north", "south"}, version
			outer, seller, ordered := "", "north", "south"
			sample := &Command{Kind: KindDispatch, Time: 2_000, RegionPower: []units.Watts{-980_000, 0}}
			if isInGroups {
				outer, seller, ordered = "north", "north/a", "north/b"
				s.appendGroup(Group{Path: seller, Scope: scopetree.NewGroup(0, 1)})
				s.appendGroup(Group{Path: ordered, Scope: scopetree.NewGroup(0, 2)})
				sample.GroupPower = []GroupPower{{s.Groups[0].Scope, -980_000}, {s.Groups[1].Scope, 0}}
			}
			for _, sale := range []struct {
				scope string
				power units.Watts
			}{{outer, -1_000_000}, {seller, 20_000}} {
				change := newSchedule("in "+sale.scope, ScheduleInterval{1_000, 60_000, sale.power})
				change.SetSchedule.Region = sale.scope
				s.applyChange(1, change)
			}
			s.applyChange(1, Change{PlaceOrder: &OrderRequest{Region: ordered, Power: 1_200_000}})
			s.Apply(s.Version.Index+1, 1, sample)
			actual := s.Orders.Open[0].Run.GetMeanPower()
			require.InDelta(t, expected.KW(), actual.KW(), 1, "cluster version %d, in groups: %t", version, isInGroups)
		}
	}
}
