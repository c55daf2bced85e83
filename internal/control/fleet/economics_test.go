package fleet

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/protocol/lease"
)

func TestEconomicsSurviveTheLogAndSnapshotsAndLeaveCopiesUnchanged(t *testing.T) {
	state, start := NewState(), time.Date(2027, time.July, 14, 23, 0, 0, 0, time.UTC)
	applyCommand := func(command Command) Effect {
		data, err := command.Encode()
		require.NoError(t, err)
		decoded, err := DecodeCommand(data)
		require.NoError(t, err)
		return state.Apply(state.Version.Index+1, 1, decoded)
	}
	saveChange := func(change Change) {
		change.Key = fmt.Sprint(state.Version)
		require.Nil(t, applyCommand(Command{Requests: []Request{{Change: change}}}).Results[0].Refusal)
	}
	savePrices := func(interval time.Duration, prices ...*float64) {
		update := commercial.PriceUpdate{
			Region:   "north",
			Start:    UnixMilli(start.UnixMilli()),
			Interval: interval,
			PerMWh:   prices,
		}
		saveChange(Change{Economics: &commercial.Update{SetPrices: &update}})
	}
	listPrices := func(saved commercial.Inputs) (prices []any) {
		for index := range time.Duration(6) {
			if price, exists := saved.GetPrices(0).GetPrice(start.Add(index*30*time.Minute), 30*time.Minute); exists {
				prices = append(prices, price)
			} else {
				prices = append(prices, nil)
			}
		}
		return prices
	}
	limit := lease.MeterLimit{IsSet: true, Power: 7}
	saveChange(Change{AddSites: []SiteDefinition{{ID: "a", Region: "north", Capacity: 1e6, RatedPower: 1e5}}})
	savePrices(time.Hour, new(0.0), nil, new(-30.0))
	earlier := state.Economics
	savePrices(15*time.Minute, nil, new(50.0))
	saveChange(
		Change{Economics: &commercial.Update{SetTerms: &commercial.TermsUpdate{Region: "north", Export: &limit}}},
	)
	plans := SiteValues[commercial.SavedPlan]{{Value: commercial.SavedPlan{Demand: limit}}}
	require.Len(t, applyCommand(Command{Plans: plans}).Updated, 1)

	var snapshot bytes.Buffer
	require.NoError(t, state.WriteSnapshot(&snapshot))
	restored, err := ReadSnapshot(&snapshot)
	require.NoError(t, err)
	require.Equal(t, []any{25.0, 0.0, nil, nil, -30.0, -30.0}, listPrices(restored.Economics))
	require.Equal(t, []any{0.0, 0.0, nil, nil, -30.0, -30.0}, listPrices(earlier))
	envelope, _ := restored.GetEnvelope(1, 0)
	require.Equal(t, lease.MeterLimits{Export: limit, Demand: limit}, envelope.Meter)
}
