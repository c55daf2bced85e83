package round

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRechargingSiteIsCountedButGetsNoSetpoint(t *testing.T) {
	f := newTestFleet(t)
	f.Contacts.Records[0].Status.Available = lease.PowerRange{Min: -testRatedPower, Max: -testRatedPower}
	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}})
	var total units.Watts
	for _, setpoint := range f.leader.planDispatch(f.GetView(f.getTime())).Setpoints {
		assert.GreaterOrEqual(t, setpoint.Value, units.Watts(0), "site %d", setpoint.Site)
		total += setpoint.Value
	}
	assert.Equal(t, units.Megawatt+testRatedPower, total)
}
