package capability

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestRiskOfAScheduleIsAtMostItsPower(t *testing.T) {
	f := newTestFleet(newSite(400))
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 60)).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 10)).Refusal)
	f.Supply = newTestFleet(newSite(100)).Supply
	f.newest = nil
	risks := f.ListRisks()
	require.Len(t, risks, 2)
	require.Equal(t, 60*units.Kilowatt, risks[0].Shortfall)
	require.Equal(t, 10*units.Kilowatt, risks[1].Shortfall)
}
