package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Two of three sites lose their downlink just before an order that the third cannot deliver alone.
func TestOrderIsMissedIfOnlyLostEnvelopesCouldDeliverIt(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
		r := &deliveryRun{simulation: s, affected: s.sites[:2]}
		const power = 2 * units.Megawatt
		r.cutAffectedSites(0, time.Minute)
		r.runFor(500 * time.Millisecond)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
		r.runFor(7 * time.Second)
		for second := range 10 {
			require.Less(t, r.meterFor(time.Second).Over(time.Second), power*6/10, "true power")
			leader := r.findLeader()
			view := leader.control.GetView(leader.ReadClocks())
			delivery := presenter.ConvertOrders(view, *view.State.Orders.Find(1))[0].Delivery
			require.GreaterOrEqual(t, delivery.Delivered+delivery.UnconfirmedMax, power, "upper end of the range")
			require.True(t, delivery.IsMissed, "IsMissed in second %d", second)
			require.Contains(t, delivery.Cause, "out of contact")
		}
	})
	require.NoError(t, err)
}
