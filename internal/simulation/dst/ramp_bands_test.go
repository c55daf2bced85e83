package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// One site would need 3 s to replace the failed one, and all others together 0.16 s.
func TestBatteriesWithARampReplaceAFailedOneTogether(t *testing.T) {
	configure := func(_ *siteHost, battery *siteconfig.Battery) { battery.RampPercentPerSecond = 10 }
	runSaleScript(t, 20, configure, func(run *marketRun) {
		r := &deliveryRun{simulation: run.simulation}
		r.setOrder(6 * units.Megawatt)
		r.runFor(10 * time.Second)
		r.sites[0].injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionFail})
		for end := r.now.Add(leaseDuration); r.findLeader().control.State.Sites[0].Setpoint != 0 && r.now < end; {
			r.runFor(deliverySampleInterval)
		}
		missedTime, _ := r.measureError()
		require.Less(t, missedTime, 700*time.Millisecond, "time off target after the leader's correction")
	})
}
