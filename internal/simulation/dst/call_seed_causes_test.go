package dst

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// A region's order exceeds the fleet's for some seconds, which the check credits to the call. The center does not, and
// catches up with all that a silent site's charge has taken.
func TestKnownIssueCallCatchesUpDespiteAnExcessOfARegion(t *testing.T) {
	expectTrackingViolation(t, "expected 1.400 MW, actual 1.4", func(r *deliveryRun) {
		r.setOrder(-3 * units.Megawatt)
		r.runFor(5 * time.Second)
		r.cutAffectedSites(10*time.Second, 10*time.Second)
		r.runFor(3 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 1300 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(15 * time.Second)
		r.setOrder(100 * units.Kilowatt)
		for _, h := range r.sites {
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
				Region: h.definition.Region, Power: 900 * units.Kilowatt, Duration: 4 * time.Second,
			}})
		}
		r.runFor(time.Minute)
	})
}
