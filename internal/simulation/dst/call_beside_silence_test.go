package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The first site is cut off while it discharges 300 kW for an order. A later call does not depend on that power, because
// the controller may be frozen (D3), so the fleet delivers it twice.
func TestKnownIssueCallBesideASilentSiteExceedsItsTarget(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
		r := &deliveryRun{simulation: s, affected: s.sites[:1]}
		r.setOrder(900 * units.Kilowatt)
		r.scheduleAfter(nil, 5*time.Second, r.cutBothWays)
		r.scheduleAfter(nil, 8*time.Second, func() { r.setOrder(0) })
		r.runFor(10 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 300 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(30 * time.Second)
		recorder.checkTracking()
	})
	expectedfailure.Run(t, "expected 0.300 MW, actual 0.600 MW", func(t require.TestingT) { require.NoError(t, err) })
}
