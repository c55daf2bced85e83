package telemetry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

// Site 0 is lost, and returns as site 3. Site 1 is lost without readings, and site 2 is another battery.
func TestLostSiteIsACopyOnceAllOfItsReadingsAreSavedAgain(t *testing.T) {
	s, readings := openMemoryStore(t), newScriptedSite().takeReadings(30, 360_000)
	lostSites := []units.SiteIndex{0, 1}
	s.applyReadings(0, Backlog, readings[:10]...)
	for _, reading := range readings {
		reading.BootID++
		s.applyReadings(2, Backlog, reading)
	}
	s.applyReadings(3, Live, readings[20:]...)
	s.applyReadings(3, Backlog, readings[:9]...)
	require.Empty(t, s.listCopiedSites(lostSites))
	s.applyReadings(3, Backlog, readings[9])
	require.Equal(t, []units.SiteIndex{0}, s.listCopiedSites(lostSites))
	require.Equal(t, []units.SiteIndex{0}, s.listCopiedSites([]units.SiteIndex{0, 3}), "after a second loss")
}

// Two controllers of one site read the same registers at the same times, each in a meter epoch of its own.
func TestKnownIssueOverlapOfTwoControllersIsCountedTwice(t *testing.T) {
	s, readings := openMemoryStore(t), newScriptedSite().takeReadings(4, 360_000)
	s.applyReadings(0, Live, readings...)
	expected := s.getSiteSummary(0).Lifetime
	for _, reading := range readings {
		reading.BootID, reading.MeterEpoch = reading.BootID+1, reading.MeterEpoch+1
		s.applyReadings(0, Live, reading)
	}
	expectedfailure.Run(t, "energy of the overlap", func(t require.TestingT) {
		require.Equal(t, expected, s.getSiteSummary(0).Lifetime, "energy of the overlap")
	})
}
