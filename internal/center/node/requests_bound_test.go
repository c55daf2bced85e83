package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

func TestWaitingLoweringsRefuseNoRaise(t *testing.T) {
	queue := newLeadingQueue()
	site := fleet.SiteDefinition{
		ID: "site", Region: "north", Capacity: 100 * units.KilowattHour, ClientReserve: 20 * units.KilowattHour,
		RatedPower: 50 * units.Kilowatt,
	}
	queue.plane.State.Apply(1, 1, &fleet.Command{
		ClusterVersion: fleet.SupportedVersion,
		Requests:       []fleet.Request{{Change: fleet.Change{Key: "add", AddSites: []fleet.SiteDefinition{site}}}},
	})
	for digest := range uint64(maxWaiterCount) {
		queue.waiters[changeIdentity{digest: digest}] = &waiter{}
	}
	setReserve := func(key string, percent float64) error {
		update := fleet.ReserveUpdate{Site: site.ID, ClientReserve: &fleet.Amount{Percent: percent}}
		_, err := queue.queueChange(fleet.Change{Key: key, SetReserves: []fleet.ReserveUpdate{update}})
		return err
	}
	require.ErrorIs(t, setReserve("lowering", 10), consensus.ErrOverloaded)
	_, err := queue.queueChange(fleet.Change{Key: "temporary", StartRaise: &fleet.RaiseRequest{}})
	require.NoError(t, err, "temporary raise")
	require.NoError(t, setReserve("raise", 30), "raise of a regular reserve")
}
