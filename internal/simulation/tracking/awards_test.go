package tracking

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// judgeAward judges an award of 800 W in the north, whose site delivers power of at most 1,000 W. Its value is 800 W.
func judgeAward(power, curtailed units.Watts, others ...Claim) error {
	value := newClaim("north", Award, 800, 1, 30)
	award := &CapacityAward{
		ID: 1, Region: "north", Up: 800, Duration: time.Hour,
		Request: value.Request, Start: value.Start, End: value.End,
		Values: []Claim{value}, Curtailments: []Step{{getInstant(1), curtailed}},
	}
	fleet := newRegionalFleet(append(others, award.ListClaims()...), power, 0)
	fleet.Awards, fleet.End = []*CapacityAward{award}, getInstant(25)
	outcome := fleet.MeasureAward(fleet.Evaluate(), award, Interval{End: Never})
	return outcome.CheckDelivery(false, true)
}

func TestCurtailmentTakesNoneOfTheAwardsSignal(t *testing.T) {
	order := newClaim("north", Order, 500, 1, 30)
	assert.NoError(t, judgeAward(1000, 300, order))
	assert.ErrorContains(t, judgeAward(0, 1300, order), "beyond their power")
}

func TestLaterCallExcusesNoEarlierMissOfAnAward(t *testing.T) {
	call := newClaim("", Call, 100, 20, 30)
	call.Request = call.Start
	assert.NoError(t, judgeAward(800, 0, call))
	assert.ErrorContains(t, judgeAward(0, 0, call), "missed its signal")
}
