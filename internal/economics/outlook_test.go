package economics_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
)

func TestOutlookCostsHoldNoPenaltyForAMissingPrice(t *testing.T) {
	inputs := economicstest.NewInputs(1)
	inputs.Saved.Terms[0].Tariff = ""
	economicstest.SetPrices(inputs, math.NaN(), 90)
	readUsage := economicstest.NewReader(inputs, func(time.Time) (int64, int64) { return -1, 0 })
	plans, err := (&economics.Replanner{}).ComputePlans(t.Context(), inputs, readUsage)
	require.NoError(t, err)
	for index := range capability.OutlookSlotCount {
		slot := plans[0].Outlook.GetSlot(index)
		require.Less(t, max(slot.DischargeCostPerKWh, slot.ChargeCostPerKWh), float32(1), "slot %d", index)
	}
}
