package round

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// recordEntries returns the entries of orders beside plans, a cut and an election, with passes of many parts.
func recordEntries(t *testing.T, processorCount int) (entries [][]byte) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	f := newPooledFleet(t)
	f.ScanLimits = ScanLimits{SiteCount: len(f.sites) / 40, RoutineInterval: time.Millisecond}
	f.beforeCommit = func(command *fleet.Command) {
		entry, err := command.Encode()
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	for step, change := range []func(){
		func() {}, func() { f.setCut(len(f.sites)/3, true) }, f.electLeader,
		func() { f.setSitePlans(time.Second) }, func() { f.setCut(len(f.sites), false) },
	} {
		change()
		f.assertOutcome(newFleetOrder(pooledRatedPower*units.Watts(1+step%2*2)/10), "")
		f.advanceTime(3 * time.Second)
	}
	return entries
}

func TestEntriesDoNotDependOnTheNumberOfProcessors(t *testing.T) {
	require.Equal(t, recordEntries(t, 1), recordEntries(t, 8))
}
