package standby

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// Each call is for 1,000 Wh in 1,000 s. No share is confirmed, so the commitment of an early end stays pending.
func TestNewLeaderReportsOnlyWhatEndedCallsHaveDelivered(t *testing.T) {
	state, now := fleet.NewState(), fleet.UnixMilli(startTime.UnixMilli())
	state.ClusterVersion = fleet.SupportedVersion
	state.Ledger.Policy.Commitment, state.Ledger.ActiveCommitment = 5_000, 5_000
	state.Ledger.Confirmed, state.Ledger.Enforced = 5_000, 5_000
	apply := func(delay time.Duration, command fleet.Command) {
		now = now.Add(delay)
		command.Time, command.EvidenceTerm = now, 1
		state.Apply(state.Version.Index+1, 1, &command)
	}
	submit := func(delay time.Duration, change fleet.Change) {
		change.Key = fmt.Sprint(state.Version.Index)
		apply(delay, fleet.Command{Kind: fleet.KindDispatch, Requests: []fleet.Request{{Change: change}}})
	}
	startCall := func(id fleet.CallID) {
		submit(0, fleet.Change{PlaceCall: &fleet.CallRequest{Power: 3_600, Duration: 1000 * time.Second}})
		apply(0, fleet.Command{Kind: fleet.KindAllocation, Call: fleet.CallRound{ID: id, Spends: true}})
		state.Ledger.Confirmed, state.Ledger.Enforced = state.Ledger.ActiveCommitment, state.Ledger.ActiveCommitment
	}
	endCall := func(id fleet.CallID, delay time.Duration) { submit(delay, fleet.Change{EndCall: id}) }
	requireSpending := func(expected units.WattHours, stage string) {
		t.Helper()
		require.Equal(t, expected, new(spendingMeter).measureSpending(state, now), stage)
	}
	startCall(1)
	endCall(1, 10*time.Second)
	require.EqualValues(t, 1_000, state.GetCalledEnergy())
	requireSpending(10, "after an early end")
	apply(time.Second, fleet.Command{})
	startCall(2)
	startCall(3)
	endCall(2, 20*time.Second)
	requireSpending(10+20+20, "after an early end beside an active call")
	endCall(3, 5*time.Second)
	requireSpending(10+20+25, "after all calls")
	state.Ledger.ActiveCommitment = 4_970
	requireSpending(30, "during the refill")
}
