package economics_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
)

func TestRefillAfterABlackoutRaisesNoDemandLimit(t *testing.T) {
	inputs := economicstest.NewInputs(1)
	site := &inputs.Sites[0]
	computeLimitKW := func() float64 {
		readUsage := economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
			return 100 + int64(start.Hour()), 0
		})
		return computeSteps(t, &economics.Replanner{}, inputs, readUsage)[0].Plan.Demand.Power.KW()
	}
	site.Charge = site.Floor
	expected := computeLimitKW()
	site.Charge = site.Floor / 10
	require.Greater(t, computeLimitKW(), expected+50, "a raised floor is charged for at once")
	site.IsRefilling = true
	require.LessOrEqual(t, computeLimitKW(), expected+0.01)
}
