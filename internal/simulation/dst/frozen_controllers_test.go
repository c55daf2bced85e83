package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

// runCallAfterSilence silences 30% of a discharging fleet, lowers its order, and places a call of 10 s. It returns the
// metered energy as a fraction of the called energy.
func runCallAfterSilence(t *testing.T, silenceSites func(*stepRun)) (fraction float64) {
	t.Helper()
	runSteps(t, 0, func(r *stepRun) {
		silenceSites(r)
		r.runFor(2 * time.Second)
		r.setOrder(r.ratedPower / 1000)
		r.runFor(4 * time.Second)
		request, before := &fleet.CallRequest{Power: r.ratedPower / 8, Duration: 10 * time.Second}, r.sumRegisters()
		r.submitChange(fleet.Change{PlaceCall: request})
		r.runFor(request.Duration + time.Second)
		fraction = (r.sumRegisters() - before).KWh() / request.Power.For(request.Duration).KWh()
	})
	return fraction
}

func TestCallDoesNotCountOnControllersThatFrozeBeforeIt(t *testing.T) {
	fraction := runCallAfterSilence(t, func(r *stepRun) {
		for _, h := range r.affected {
			h.controller.isPaused = true
			r.scheduleAfter(nil, 25*time.Second, h.controller.resumeEvents)
		}
	})
	require.GreaterOrEqual(t, fraction, 1.0)
}

// The center gets the same messages as from frozen controllers, but these sites go on discharging.
func TestKnownIssueCallGetsTooMuchBesideSitesThatWereCutOffBeforeIt(t *testing.T) {
	fraction := runCallAfterSilence(t, func(r *stepRun) { r.scheduleCut(0, 0, true, true) })
	expectedfailure.Run(t, "metered fraction", func(t require.TestingT) {
		require.Less(t, fraction, 1.12, "metered fraction") // A call runs for 1 s beyond its duration.
	})
}
