package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// The shares hold 1,000 Wh. The active commitment has risen to 900 Wh, and 300 Wh more are pending, although a first call
// has yet to release 300 Wh. A second call spends 200 Wh, so no release may leave less than 700 Wh (P2).
func TestSecondCallPermitsNoDeficitOfACommitmentThatIsMet(t *testing.T) {
	for version, expectedLowest := range map[ClusterVersion]units.WattHours{5: 500, 6: 700} {
		state := NewState()
		state.ClusterVersion = version
		state.Ledger = escrow.Ledger{
			Confirmed: 1000, Enforced: 1000, ActiveCommitment: 900,
			Policy: escrow.Policy{Commitment: 2000, IsCalled: true, Uncalled: 1200},
		}
		state.Calls = CallLog{
			{ID: 1, State: CallActive, CallRequest: CallRequest{Power: 300, Duration: time.Hour}, HasSpent: true},
			{ID: 2, State: CallActive, CallRequest: CallRequest{Power: 200, Duration: time.Hour}},
		}
		(&transaction{State: state, command: &Command{}}).spendCommitment(&state.Calls[1], 200)
		require.EqualValues(t, 700, state.Ledger.ActiveCommitment)
		require.Equal(t, expectedLowest, state.Ledger.GetUncalledCommitment()-state.Ledger.CallDeficit,
			"lowest permitted reserve in cluster version %d", version)
	}
}
