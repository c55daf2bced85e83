package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/siteconfig"
)

// expectMissedOrder expects that injectFault keeps the fleet off its order for too long in one of seedCount runs.
func expectMissedOrder(t *testing.T, seedCount uint64, injectFault func(*deliveryRun)) {
	t.Helper()
	var maxMissedTime time.Duration
	for seed := range seedCount {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
			r := startDeliveryRun(s)
			injectFault(r)
			missedTime, _ := r.measureError()
			maxMissedTime = max(maxMissedTime, missedTime)
		})
		require.NoError(t, err, "seed %d", seed)
	}
	expectMissedTime(t, maxMissedTime)
}

func expectMissedTime(t *testing.T, missedTime time.Duration) {
	t.Helper()
	expectedfailure.Run(t, "time off target", func(t require.TestingT) {
		require.LessOrEqual(t, missedTime, tracking.MaxOffTarget, "time off target")
	})
}

// The center receives the same messages as in a cut, during which the sites keep their power.
func TestKnownIssueControllerThatStopsUnseenCountsAsRunning(t *testing.T) {
	expectMissedOrder(t, 1, (*deliveryRun).pauseControllers)
	expectMissedOrder(t, 1, (*deliveryRun).restartDuringCut)
}

// The center receives the same messages as in a cut of both directions, which the raise does not pass.
func TestKnownIssueRechargeBehindAnUplinkCutIsNotOffset(t *testing.T) {
	expectMissedOrder(t, 1, raiseThroughUplinkCut(25*time.Second))
}

// Dispatch does not prefer fast inverters.
func TestKnownIssueSlowInvertersDelayAnOrderThatFastOnesCouldMeet(t *testing.T) {
	var missedTime time.Duration
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		s.regionCount = 1
		var definitions []fleet.SiteDefinition
		for _, rampPercent := range []float64{5, 100} {
			h := s.drawSiteHost()
			h.definition.Capacity, h.definition.RatedPower = units.MegawattHour, 500*units.Kilowatt
			h.definition.MakerMinimum, h.definition.ClientReserve = 0, 0
			s.startSite(h, siteconfig.Battery{
				InitialCharge: 900 * units.KilowattHour, Efficiency: 1, RampPercentPerSecond: rampPercent,
			})
			definitions = append(definitions, h.definition)
		}
		s.submitChange(fleet.Change{AddSites: definitions})
		s.runFor(10 * time.Second)
		r := &deliveryRun{simulation: s}
		r.setOrder(500 * units.Kilowatt)
		missedTime, _ = r.measureError()
	})
	require.NoError(t, err)
	expectMissedTime(t, missedTime)
}

// The log has no trace of that cut, so the new leader dates the ends of the sites' leases too late.
func TestKnownIssueSitesThatAreCutOffJustBeforeARestartOfAllVotersAreMiscounted(t *testing.T) {
	var longestMiss time.Duration
	for seed := range uint64(16) {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
			r := startDeliveryRun(s)
			r.cutBothWays()
			r.runFor(2 * time.Second)
			r.stopVoters(r.voters, false)
			missedTime, _ := r.measureError()
			longestMiss = max(longestMiss, missedTime)
		})
		require.NoError(t, err, "seed %d", seed)
	}
	expectedfailure.Run(t, "time off target", func(t require.TestingT) {
		require.LessOrEqual(t, longestMiss, tracking.MaxOffTarget, "time off target")
	})
}
