package alarming

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

// Two sites have saved shares of 1 kWh for a commitment of 1.5 kWh.
func TestSharesThatARecoveryHasYetToCountAreUncertainAndNoDeficit(t *testing.T) {
	engine := round.NewEngine(contact.NewExchange(1, 1))
	state := engine.State
	state.Sites, state.Regions = make([]fleet.Site, 2), []string{"north"}
	state.Ledger.Rows = []escrow.Row{{Granted: 1_000}, {Granted: 1_000}}
	state.Ledger.RegionConfirmed = append(state.Ledger.RegionConfirmed, 0)
	state.Ledger.ActiveCommitment = 1_500
	state.StartEpoch(lease.FirstEpoch + 1)
	engine.Restore(state, 1)
	engine.StartLeading(1, 1, 1)
	view := engine.GetView(contact.Time{Now: 1})
	conditions := findConditions(view, nil)
	require.Empty(t, findCondition(conditions, reserveDeficitName).Message)
	require.Regexp(t, "^1.500 kWh .* since the recovery", findCondition(conditions, "reserve_uncertain").Message)
	require.Empty(t, findCondition(conditions, "reserve_overrides_orders").Message)

	row := &state.Ledger.Rows[0]
	row.Acknowledged.Version, row.Confirmed, row.Counted = state.Version, 100, true
	state.Ledger.Enforced, state.Ledger.Confirmed = 100, 100
	conditions = findConditions(view, nil)
	require.Contains(t, findCondition(conditions, reserveDeficitName).Message, "0.400 kWh")
	require.Regexp(t, "^1.000 kWh", findCondition(conditions, "reserve_uncertain").Message)
}
