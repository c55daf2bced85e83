package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// newRestrictedState has the region north, and a token for 60 W in the whole fleet.
func newRestrictedState(t *testing.T) tradingState {
	s := tradingState{NewState(), t}
	s.ClusterVersion, s.Regions = SupportedVersion, []string{"north"}
	s.Tokens = append(s.Tokens, credential.Token{Name: "desk", MaxPower: 60})
	return s
}

func newDeskOrder(power units.Watts) Change {
	return Change{Actor: "desk", PlaceOrder: &OrderRequest{Power: power, Duration: time.Minute}}
}

// listInnerTrades returns a trade of each kind in north, with power at second 5.
func listInnerTrades(power units.Watts) map[string]Change {
	schedule := newSchedule("sale", ScheduleInterval{5_000, 20_000, power})
	schedule.SetSchedule.Region = "north"
	return map[string]Change{
		"schedule": schedule,
		"order":    {PlaceOrder: &OrderRequest{Region: "north", Power: power, Duration: 20 * time.Second}},
		"signal":   {SetSignal: &SignalValue{Region: "north", Power: power, Timeout: 20 * time.Second}},
	}
}

func TestRestrictedOrderCountsTheInnerTradesThatItOffsets(t *testing.T) {
	for _, sign := range []units.Watts{1, -1} {
		for kind, trade := range listInnerTrades(sign * 100) {
			s := newRestrictedState(t)
			require.Nil(t, s.applyChange(1, trade).Refusal, kind)
			refusal := s.applyChange(2, newDeskOrder(sign*39)).Refusal
			require.NotNil(t, refusal, "the other sites would offset 61 W of the %s", kind)
			require.Equal(t, RefusedForbidden, refusal.Code)
			require.NotNil(t, s.applyChange(2, newDeskOrder(sign*100)).Refusal, "the %s may be withdrawn", kind)
			require.Nil(t, s.applyChange(2, newDeskOrder(sign*40)).Refusal, kind)
		}
	}
}

func TestRestrictedTokenCannotAddAnInnerTradeThatItsOrderOffsets(t *testing.T) {
	for kind, trade := range listInnerTrades(11) {
		s := newRestrictedState(t)
		require.Nil(t, s.applyChange(1, newDeskOrder(-50)).Refusal)
		trade.Actor = "desk"
		require.NotNil(t, s.applyChange(2, trade).Refusal, kind)
		require.Equal(t, OrderActive, s.Orders.Find(1).State, kind)
	}
}

func TestLaterInnerTradeCancelsNoRestrictedOrder(t *testing.T) {
	for kind, trade := range listInnerTrades(71) {
		s := newRestrictedState(t)
		require.Nil(t, s.applyChange(1, newDeskOrder(10)).Refusal)
		require.Nil(t, s.applyChange(2, trade).Refusal, kind)
		require.Equal(t, OrderActive, s.Orders.Find(1).State, kind)
	}
}

// projectPowers returns the power that dispatch serves in each scope at second 5.
func (s tradingState) projectPowers() map[int]units.Watts {
	powers := map[int]units.Watts{}
	for _, target := range s.ProjectTargets(&Command{Time: 5_000})[0].Targets {
		powers[target.Region] = target.Power
	}
	return powers
}

func TestLaterInnerTradeKeepsARestrictedOrderWithinItsMaximum(t *testing.T) {
	for inner, expected := range map[units.Watts]units.Watts{100: 40, 70: 10, -50: 10, -100: -40} {
		for kind, trade := range listInnerTrades(inner) {
			s := newRestrictedState(t)
			require.Nil(t, s.applyChange(1, newDeskOrder(10)).Refusal)
			require.Nil(t, s.applyChange(2, trade).Refusal, kind)
			require.Equal(t, map[int]units.Watts{0: inner, scopetree.Fleet: expected}, s.projectPowers(), kind)
		}
	}
}

func TestOffsetOfARestrictedOrderLeavesItsTokensOtherTradesTheirPower(t *testing.T) {
	s := newRestrictedState(t)
	require.Nil(t, s.applyChange(1, newDeskOrder(10)).Refusal)
	signal := Change{Actor: "desk", SetSignal: &SignalValue{Power: -45, Timeout: 20 * time.Second}}
	require.Nil(t, s.applyChange(1, signal).Refusal)
	require.Nil(t, s.applyChange(2, listInnerTrades(100)["order"]).Refusal)
	require.Equal(t, map[int]units.Watts{0: 100, scopetree.Fleet: 100 - 60}, s.projectPowers())
}

func TestRestrictedOrdersOfOneTokenShareItsMaximum(t *testing.T) {
	s := newRestrictedState(t)
	s.Regions = append(s.Regions, "south")
	south := newDeskOrder(25)
	south.PlaceOrder.Region = "south"
	for _, change := range []Change{south, newDeskOrder(30), listInnerTrades(200)["order"]} {
		require.Nil(t, s.applyChange(1, change).Refusal)
	}
	claims := s.ListActiveClaims(1)
	s.RestrictOffsets(claims, 1)
	index := slices.IndexFunc(claims, func(claim position.Claim) bool { return claim.Scope == scopetree.Fleet })
	require.Equal(t, lease.PowerRange{Min: -60, Max: 60 - 25}, claims[index].Offset.Range)
}

func TestSuccessiveInnerOrdersCountOneAtATime(t *testing.T) {
	s := newRestrictedState(t)
	for _, order := range []OrderRequest{{Power: 70}, {Power: 60, Start: 20_000}} {
		order.Region, order.Duration = "north", time.Minute
		require.Nil(t, s.applyChange(1, Change{PlaceOrder: &order}).Refusal)
	}
	require.NotNil(t, s.applyChange(2, newDeskOrder(9)).Refusal)
	require.Nil(t, s.applyChange(2, newDeskOrder(10)).Refusal)
}

func TestRestrictedOrderIsRefusedAroundAnAward(t *testing.T) {
	s := newRestrictedState(t)
	award := newAward("a", AwardInterval{Start: 10_000, End: 30_000, Up: 1})
	award.SetAward.Region = "north"
	require.Nil(t, s.applyChange(2, award).Refusal)
	require.NotNil(t, s.applyChange(3, newDeskOrder(0)).Refusal)
	require.Nil(t, s.applyChange(31, newDeskOrder(0)).Refusal)
}
