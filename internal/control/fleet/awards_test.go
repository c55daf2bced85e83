package fleet

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/protocol/units"
)

func newAward(name string, intervals ...AwardInterval) Change {
	return Change{SetAward: &AwardRequest{Name: name, Duration: time.Minute, Intervals: intervals}}
}

func newAwardValue(name string, power units.Watts) Change {
	return Change{SetSignal: &SignalValue{Award: name, Power: power, Timeout: 10 * time.Second}}
}

func TestAwardAddsToAnOrderWithinEachInterval(t *testing.T) {
	s := tradingState{NewState(), t}
	award := newAward(
		"a",
		AwardInterval{Start: 10_000, End: 20_000, Up: 50},
		AwardInterval{Start: 20_000, End: 30_000, Up: 20},
	)
	s.applyRequests(1, Request{Change: award, Admission: &Admission{
		Bases: []AwardBase{{Start: 10_000, End: 30_000, Plans: 3, Restoration: -1}}, StatedUntil: 600_000,
	}})
	require.Equal(t, RefusedConflict, s.applyChange(5, newAwardValue("a", 1)).Refusal.Code, "value before the start")
	s.applyChange(11, Change{PlaceOrder: &OrderRequest{Power: 100, Duration: 6 * time.Second}})
	require.Nil(t, s.applyChange(12, newAwardValue("a", 50)).Refusal)
	require.Equal(t, RefusedCapacity, s.applyChange(12, newAwardValue("a", -1)).Refusal.Code, "value below the award")
	restored, err := ReadSnapshot(bytes.NewReader(s.EncodeSnapshot()))
	require.NoError(t, err)
	s.State = restored
	require.Equal(t, []string{"12=152", "17=52", "20=22", "22=2", "30=none"}, s.formatTimetable(12), "targets")
}

func TestStatedBaseNeverChanges(t *testing.T) {
	s := tradingState{NewState(), t}
	s.applyChange(1, newAward("a", AwardInterval{Start: 1_000, End: 3 * AwardPeriod, Up: 50}))
	stateBase := func(power units.Watts) {
		s.Apply(s.Version.Index+1, 1, &Command{Kind: KindOperator, Time: 2_000, Awards: []AwardUpdate{{
			ID: 1, Bases: []AwardBase{{End: 2 * AwardPeriod, Plans: power}}, StatedUntil: 2 * AwardPeriod,
		}}})
	}
	stateBase(7)
	stateBase(9)
	require.Equal(t, []AwardBase{{Start: 2_000 + AwardPeriod, End: 2 * AwardPeriod, Plans: 7}}, s.Awards.Find(1).Bases,
		"bases that are stated late, and twice")
}

func TestAmendmentKeepsThePastOfAnAward(t *testing.T) {
	s := tradingState{NewState(), t}
	s.applyChange(1, newAward("a", AwardInterval{Start: 10_000, End: 30_000, Up: 50}))
	amendment := newAward("a", AwardInterval{Start: 10_000, End: 40_000, Down: 5})
	amendment.SetAward.IsAmendment = true
	s.applyChange(20, amendment)
	s.applyChange(25, Change{WithdrawAward: "a"})
	require.Empty(t, s.Awards.Open)
	require.Equal(t, []AwardInterval{{Start: 10_000, End: 20_000, Up: 50}, {Start: 20_000, End: 25_000, Down: 5}},
		s.Awards.Find(1).Intervals)
	require.EqualValues(t, 2, s.applyChange(26, newAward("a", AwardInterval{Start: 30_000, End: 40_000, Up: 1})).Award)
}

func TestTokenLimitsBoundAwards(t *testing.T) {
	s := tradingState{NewState(), t}
	s.Regions = []string{"north", "south"}
	s.Tokens = append(s.Tokens, credential.Token{Name: "desk", Scope: "north", MaxPower: 60})
	applyAsDesk := func(change Change, region string) *Refusal {
		if change.Actor = "desk"; change.SetAward != nil {
			change.SetAward.Region = region
		}
		return s.applyChange(2, change).Refusal
	}
	interval := AwardInterval{Start: 1_000, End: 30_000, Up: 10, Down: 40}
	s.applyChange(1, newAward("fleet", interval))
	require.NotNil(t, applyAsDesk(newAward("a", interval), "south"), "award outside the token's scope")
	require.NotNil(t, applyAsDesk(newAwardValue("fleet", 1), ""), "value outside the token's scope")
	require.NotNil(t, applyAsDesk(Change{WithdrawAward: "fleet"}, ""), "withdrawal outside the token's scope")
	require.Nil(t, applyAsDesk(newAward("a", interval), "north"))
	require.Nil(t, applyAsDesk(newAwardValue("a", -40), ""), "value within the token's own award")
	require.NotNil(t, applyAsDesk(newAward("b", interval), "north"), "award beyond the token's power")
}

func TestProjectionOmitsRequestsThatATokenForbids(t *testing.T) {
	s := tradingState{NewState(), t}
	s.Regions = []string{"north", "south"}
	s.Tokens = append(s.Tokens, credential.Token{Name: "desk", Scope: "north", MaxPower: 60})
	s.applyChange(1, newAward("fleet", AwardInterval{Start: 1_000, End: 30_000, Up: 10}))
	projectAsDesk := func(change Change) ([]TargetInterval, bool) {
		change.Key, change.Actor = "projected", "desk"
		return s.ProjectRequests(&Command{Time: 2_000, Requests: []Request{{Change: change}}}, nil)
	}
	expected, _ := s.ProjectRequests(&Command{Time: 2_000}, nil)
	for name, change := range map[string]Change{
		"order outside the scope":      {PlaceOrder: &OrderRequest{Power: 1}},
		"order beyond the power":       {PlaceOrder: &OrderRequest{Region: "north", Power: 61}},
		"value outside the scope":      newAwardValue("fleet", 1),
		"withdrawal outside the scope": {WithdrawAward: "fleet"},
	} {
		intervals, hasNewRequest := projectAsDesk(change)
		require.False(t, hasNewRequest, name)
		require.Equal(t, expected, intervals, name)
	}
	_, hasNewRequest := projectAsDesk(Change{PlaceOrder: &OrderRequest{Region: "north", Power: 60}})
	require.True(t, hasNewRequest, "permitted order")
}
