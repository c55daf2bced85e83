package fleet

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// BenchmarkRebalanceEntry times the steps of the largest entry of weights. Encode delays the leader's next plan,
// decode the next entry on each voter, and apply holds the lock too.
func BenchmarkRebalanceEntry(b *testing.B) {
	const siteCount = 100_000
	state, definitions, weights := NewState(), make([]SiteDefinition, siteCount), make([]SiteWeight, siteCount)
	for index := range definitions {
		id := fmt.Sprintf("north-%06d", index)
		definitions[index] = SiteDefinition{
			ID: id, Region: "north", Capacity: 600 * units.KilowattHour, RatedPower: 200 * units.Kilowatt,
		}
		weights[index] = SiteWeight{Site: id, Weight: rand.Float64()}
	}
	createCommand := func(change Change) *Command {
		change.Key = fmt.Sprint(state.Version.Index)
		return &Command{Kind: KindOperator, ClusterVersion: SupportedVersion, Requests: []Request{{Change: change}}}
	}
	require.Nil(b, state.Apply(1, 1, createCommand(Change{AddSites: definitions})).Results[0].Refusal)
	encode := func() []byte {
		data, err := createCommand(Change{Rebalance: NewRebalanceStart(weights, true)}).Encode()
		require.NoError(b, err)
		return data
	}
	decode := func(data []byte) *Command {
		command, err := DecodeCommand(data)
		require.NoError(b, err)
		return command
	}
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encode()
		}
	})
	b.Run("decode", func(b *testing.B) {
		for data := encode(); b.Loop(); {
			decode(data)
		}
	})
	b.Run("apply", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			command := decode(encode())
			b.StartTimer()
			require.Nil(b, state.Apply(state.Version.Index+1, 1, command).Results[0].Refusal)
		}
	})
}
