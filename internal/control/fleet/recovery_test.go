package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestAdoptionKeepsItsEffectBeforeVersion4(t *testing.T) {
	for version, expected := range map[ClusterVersion][2]units.WattHours{3: {500, 100}, 4: {100, 500}} {
		s := tradingState{NewState(), t}
		site := SiteDefinition{ID: "a", Region: "north", Capacity: 1000, ClientReserve: 100, RatedPower: 1}
		s.applyChange(1, Change{AddSites: []SiteDefinition{site}})
		s.Ledger.Rows[0].ClientReserve, s.Sites[0].TemporaryReserve = 700, 600
		s.Ledger.StartEpoch(s.Version)
		command := &Command{ClusterVersion: version}
		command.Adoptions.Add(0, lease.Floors{ClientReserve: 500})
		s.Apply(2, 1, command)
		require.Equal(t, expected, [2]units.WattHours{s.Ledger.Rows[0].ActiveBase, s.GetRegularReserve(0)})
	}
}

func TestReservedIdentifiersAreNotAssigned(t *testing.T) {
	s := tradingState{NewState(), t}
	s.ReserveIdentifiers(
		UsedIdentifiers{SiteCount: 3, RegionCount: 2, LastOrderID: 4, LastScheduleID: 5, LastCallID: 6},
	)
	require.NoError(t, s.CheckInvariants())
	require.Len(t, s.Sites, 3)
	require.Len(t, s.Regions, 2)
	require.EqualValues(t, 5, s.applyChange(1, Change{PlaceOrder: &OrderRequest{Power: 1}}).Order)
	require.EqualValues(t, 6, s.applyChange(1, newSchedule("a", ScheduleInterval{0, 60_000, 5})).Schedule)
	require.EqualValues(t, 7, s.applyChange(1, Change{PlaceCall: &CallRequest{Power: 1, Duration: time.Hour}}).Call)
}

// A restore has lost the call's samples, and the readings that would locate its energy.
func TestUnobservedCallIsShortOnlyBeyondItsUncertainty(t *testing.T) {
	var call Call
	call.State, call.Power, call.Duration, call.End = CallCompleted, 900_000, 20*time.Second, 20_000
	for uncertainty, expected := range map[units.WattHours]units.WattHours{0: 3_100, 1_000: 2_100, 5_200: 0} {
		call.Metering = CallMetering{Energy: 1_900, Uncertainty: uncertainty, Count: 1}
		require.Equal(t, expected, call.GetFinalShortfall(), "uncertainty of %d Wh", uncertainty)
		observed := call
		observed.Run.Observed = call.Duration
		require.EqualValues(t, 3_100, observed.GetFinalShortfall())
	}
}

func TestAdoptedReserveIsMarkedFromVersion6(t *testing.T) {
	for version, expected := range map[ClusterVersion]bool{5: false, 6: true} {
		s := tradingState{NewState(), t}
		site := SiteDefinition{ID: "a", Region: "north", Capacity: 1000, ClientReserve: 100, RatedPower: 1}
		s.applyChange(1, Change{AddSites: []SiteDefinition{site}})
		s.Ledger.StartEpoch(s.Version)
		command := &Command{ClusterVersion: version}
		command.Adoptions.Add(0, lease.Floors{ClientReserve: 500})
		s.Apply(2, 1, command)
		require.EqualValues(t, 500, s.GetRegularReserve(0))
		require.Equal(t, expected, s.Sites[0].HasAdoptedReserve)
	}
}
