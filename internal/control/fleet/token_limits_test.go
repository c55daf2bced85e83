package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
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

func TestLaterInnerTradeCancelsARestrictedOrderOnlyBeyondItsMaximum(t *testing.T) {
	for power, expected := range map[units.Watts]OrderState{70: OrderActive, 71: OrderCancelled} {
		for kind, trade := range listInnerTrades(power) {
			s := newRestrictedState(t)
			require.Nil(t, s.applyChange(1, newDeskOrder(10)).Refusal)
			trade.Key = "inner"
			projected, _ := s.ProjectRequests(&Command{Time: 2_000, Requests: []Request{
				{Change: trade, Admission: &Admission{Revision: s.Schedules.Revision}},
			}}, nil)
			result := s.applyChange(2, trade)
			require.Nil(t, result.Refusal, kind)
			require.Equal(t, expected, s.Orders.Find(1).State, kind)
			require.Equal(t, s.ProjectTargets(&Command{Time: 2_000}), projected, kind)
			if expected == OrderCancelled {
				require.Contains(t, result.Warnings[0], "order 1 is cancelled", kind)
				require.Contains(t, string(s.Audit.Changes[len(s.Audit.Changes)-2].ChangeJSON)+
					string(s.Audit.Changes[len(s.Audit.Changes)-1].ChangeJSON), `"CancelOrder":1`, kind)
			}
		}
	}
}

func TestRestrictedOrderNeverRunsAroundAnAward(t *testing.T) {
	s := newRestrictedState(t)
	require.Nil(t, s.applyChange(1, newDeskOrder(0)).Refusal)
	award := newAward("a", AwardInterval{Start: 10_000, End: 30_000, Up: 1})
	award.SetAward.Region = "north"
	require.Nil(t, s.applyChange(2, award).Refusal)
	require.Equal(t, OrderCancelled, s.Orders.Find(1).State)
	require.NotNil(t, s.applyChange(3, newDeskOrder(0)).Refusal)
	require.Nil(t, s.applyChange(31, newDeskOrder(0)).Refusal)
}
