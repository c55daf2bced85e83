package dst

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/simulation/tracking"
)

func TestReturnToServiceIsADisruptionOnlyUnderARaise(t *testing.T) {
	const returnTime = fleet.UnixMilli(2000)
	for name, test := range map[string]struct {
		until        fleet.UnixMilli
		refusal      *fleet.Refusal
		isDisruption bool
	}{
		"open raise":    {returnTime + 1, nil, true},
		"ended raise":   {returnTime, nil, false},
		"refused raise": {returnTime + 1, &fleet.Refusal{}, false},
	} {
		raise := &request{
			change: fleet.Change{StartRaise: &fleet.RaiseRequest{Until: test.until}},
			result: &fleet.Result{Refusal: test.refusal}, answeredAt: 1,
		}
		service := &request{
			change: fleet.Change{SetService: &fleet.ServiceUpdate{IsInService: true}},
			result: &fleet.Result{Time: returnTime}, answeredAt: 3,
		}
		observer := saleObserver{sim: &simulation{requests: []*request{raise, service}}, firstFaultAt: tracking.Never}
		assert.Equal(t, test.isDisruption, observer.hasDisruption(tracking.Interval{Start: 2, End: 4}), name)
	}
}
