package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// A new leader dispatches before its first allocation round. Each site has less than its buffer left for the call.
func TestNewLeaderKeepsTheDivisionOfACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: time.Minute})
	m.runFor(20 * time.Second)
	var expected []units.Watts
	for _, site := range m.sites {
		expected = append(expected, site.status.Power)
	}
	m.StartLeading(1, 2, m.now)
	for range 10 {
		m.now = m.now.Add(sliceInterval)
		for index := range units.SiteIndex(len(m.sites)) {
			m.sendStatus(index)
		}
		for _, command := range m.Plan(m.getTime()).Commands {
			m.commitCommand(command)
		}
	}
	for index, site := range m.sites {
		require.Equal(t, expected[index], site.status.Power, "power of site %d", index)
	}
}
