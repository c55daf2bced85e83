package capability

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
)

func TestOnlyTheCallsThatFallShortAreSearched(t *testing.T) {
	const callCount = 100
	f := newTestFleet(newSite(200))
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 80)).Refusal)
	for index := range uint64(callCount) {
		call := newClaim(position.KindCall, index+1, dispatch.FleetRegion, float64(index+1), float64(index)+1.5, 1)
		f.Position = f.Position.Add(call)
	}
	f.work = 0
	f.solveClaims(f.Position, exact)
	solutionWork := f.work
	require.Empty(t, f.listWithholdings(nil))
	require.LessOrEqual(t, f.work, 3*solutionWork, "work for %d calls that fit", callCount)

	f.Position = f.Position.Add(newClaim(position.KindCall, callCount+1, dispatch.FleetRegion, 1, 1.5, 90))
	require.NotEmpty(t, f.listWithholdings(nil), "withholdings for a call that lacks energy")
}
