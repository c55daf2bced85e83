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

func TestImportLimitOfAUtilityNeedsABuildingMeter(t *testing.T) {
	engine := round.NewEngine(contact.NewExchange(1, 1))
	state := engine.State
	state.Sites, state.Regions = []fleet.Site{{ID: "a"}}, []string{"north"}
	state.Ledger.Rows = []escrow.Row{{State: escrow.Leased}}
	state.Ledger.RegionConfirmed = append(state.Ledger.RegionConfirmed, 0)
	engine.Restore(state, 1)
	view := engine.GetView(contact.Time{Now: 1})
	getMessage := func() string { return findCondition(findConditions(view, nil), "meter_missing").Message }
	view.Records[0].Node, view.Records[0].Status.IsUnmetered = 1, true
	require.Empty(t, getMessage(), "without a limit")
	state.Economics.ImportBound.Import = lease.MeterLimit{IsSet: true, Power: 40_000}
	require.Contains(t, getMessage(), "no building meter")
	view.Records[0].Status.IsUnmetered = false
	require.Empty(t, getMessage(), "with a meter")
}
