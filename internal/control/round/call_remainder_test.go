package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// A later round in a deficit lowers two shares by more than Call.Unspent, as after an acknowledgement that overtakes
// it. The ledger rejects the second lowering, so the commitment may fall only by the first (E7).
func TestRejectedLoweringSpendsNoCommitment(t *testing.T) {
	for _, version := range []fleet.ClusterVersion{5, 6} {
		m := newDeficitModel(t)
		m.leader.tasks.isRunning = true // No task starts.
		id := m.placeCall(fleet.CallRequest{Power: callTestPower / 200, Duration: callTestDuration}).ID
		m.State.ClusterVersion = version
		ledger, energy := &m.State.Ledger, m.State.Calls.Find(id).GetEnergy()
		commitRound := func(round fleet.CallRound, lowerings map[units.SiteIndex]units.WattHours) {
			command := newCommand(fleet.KindAllocation, m.GetView(m.getTime()))
			command.Call, command.EvidenceTerm = round, 1
			for site := range units.SiteIndex(len(ledger.Rows)) {
				if row := &ledger.Rows[site]; lowerings[site] > 0 {
					command.Shares.Add(site, row.Delivery.AddLoss(row.GetReserve()-lowerings[site]))
				}
			}
			m.commitCommand(command)
		}
		commitRound(fleet.CallRound{ID: id, Spends: true, SpendsOnlyRelease: true}, nil)
		require.Equal(t, energy, m.State.Calls.Find(id).Unspent)

		accepted := energy * 2 / 3
		lowerings := map[units.SiteIndex]units.WattHours{5: accepted, 6: accepted}
		commitRound(fleet.CallRound{ID: id, Spends: true}, lowerings)
		call, expectedSpent := m.State.Calls.Find(id), accepted
		if version == 5 { // Stored logs must replay unchanged.
			expectedSpent = energy
		}
		require.Equal(t, accepted, call.Released, "released energy in cluster version %d", version)
		require.Equal(t, expectedSpent, callTestCommitment-ledger.ActiveCommitment,
			"spent commitment in cluster version %d", version)
		require.Equal(t, energy-expectedSpent, call.Unspent, "unspent energy in cluster version %d", version)
	}
}
