package capability

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// newLongRequest returns intervals of 225 s, whose powers for each site lie between lowKW and highKW.
func newLongRequest(f *testFleet, intervalCount int, lowKW, highKW float64) Sale {
	random, siteCount := rand.New(rand.NewPCG(2, 4)), float64(len(f.Sites))
	return newRequest(1, 1.0/16, drawPowers(random, intervalCount, lowKW*siteCount, highKW*siteCount)...)
}

func TestRefusalOfALongScheduleHasBoundedWork(t *testing.T) {
	f := drawFleet(rand.New(rand.NewPCG(1, 4)), 100)
	request := newLongRequest(f, 2_028, -300, 360)
	refusal := f.AdmitSchedule(request).Refusal
	require.Less(t, f.work, 2*maxSearchWork)
	require.Contains(t, refusal.Reason, "the search reached its work limit")

	require.Positive(t, refusal.Fit.Percent)
	request.Intervals = scaleIntervals(request.Intervals, refusal.Fit.Percent/100)
	require.Nil(t, f.AdmitSchedule(request).Refusal)
}

func BenchmarkLongRefusal(b *testing.B) {
	for _, size := range []struct{ siteCount, intervalCount int }{{12, 4_090}, {400, 2_028}, {4_000, 4_090}} {
		for _, powers := range [][2]float64{{0, 30}, {-300, 360}} {
			f := drawFleet(rand.New(rand.NewPCG(1, 4)), size.siteCount)
			request := newLongRequest(f, size.intervalCount, powers[0], powers[1])
			name := fmt.Sprintf("sites=%d/intervals=%d/kW=%v", size.siteCount, size.intervalCount, powers)
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					refusal := f.AdmitSchedule(request).Refusal
					require.NotNil(b, refusal)
					b.ReportMetric(refusal.Fit.Percent, "percent")
				}
			})
		}
	}
}

// The first sale needs nearly all that the site can charge until its start, so each second lowers what else fits.
func TestFitOfARefusalIsAcceptedSomeSecondsLater(t *testing.T) {
	f := newTestFleet(newSite(100))
	require.Nil(t, f.submitSchedule(newRequest(1, 1, 75)).Refusal)
	request := newRequest(1, 1, 20)
	percent := f.AdmitSchedule(request).Refusal.Fit.Percent
	require.InDelta(t, 17.5, percent, 0.5)

	f.Position = f.state.GetPosition(testTime.Add(fitValidity))
	request.Intervals = scaleIntervals(request.Intervals, percent/100)
	require.Nil(t, f.AdmitSchedule(request).Refusal)
}
