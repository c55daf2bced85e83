package round

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestFewSitesWithLargeSharesSplitTheFleet(t *testing.T) {
	// lowerCommitment cuts 29 of 300 sites, from the given rank by capacity, and returns the refusal of a lowering.
	lowerCommitment := func(firstRank int) *fleet.Refusal {
		random := rand.New(rand.NewPCG(1, 0))
		m := newEnergyModel(modelFleet{[]int{100, 100, 100}, 1.2, 0.8, 0.95, 120 * units.KilowattHour}, random)
		indexes := random.Perm(len(m.sites))
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(m.sites[b].Capacity, m.sites[a].Capacity) })
		for _, index := range indexes[firstRank:][:29] {
			m.sites[index].isCut = true
		}
		m.Submit(fleet.Change{Key: "lower", SetSettings: &fleet.SettingsUpdate{Commitment: new(units.MegawattHour)}})
		m.runFor(5 * time.Second)
		return m.State.Results.Find("lower").Refusal
	}
	refusal := lowerCommitment(0)
	require.NotNil(t, refusal)
	require.Equal(t, fleet.RefusedSplit, refusal.Code)
	require.Contains(t, refusal.Reason, "MWh of confirmed shares")
	require.Nil(t, lowerCommitment(271))
}
