package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
)

// advanceWithFlushes runs the status exchange once in each flushInterval. The node reads its sockets without delay.
func (f *testFleet) advanceWithFlushes(duration, flushInterval time.Duration) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += testStep {
		f.Contacts.SetWatermark(f.now)
		if elapsed%flushInterval == 0 {
			f.Contacts.Publish(0, f.getTime())
		}
		f.advanceTime(testStep)
	}
}

func TestUnansweredProbeIsASplitOnlyIfTheLeaderWasPrompt(t *testing.T) {
	for flushInterval, expectsSplit := range map[time.Duration]bool{contact.FlushInterval: true, time.Second: false} {
		f := newTestFleet(t)
		key := f.submitChange(newReserveChange(10, "site-0"))
		f.setCut(len(f.sites), true)
		f.advanceWithFlushes(probeTimeout+time.Second, flushInterval)
		result := f.State.Results.Find(key)
		if expectsSplit {
			require.Equal(t, fleet.RefusedSplit, result.Refusal.Code)
			require.Empty(t, f.GetView(f.getTime()).DescribeLateness())
			continue
		}
		require.Nil(t, result, "a late leader has decided without evidence")
		f.setCut(len(f.sites), false)
		f.advanceWithFlushes(reportCycle, contact.FlushInterval)
		require.Nil(t, f.State.Results.Find(key).Refusal)
	}
}

func TestLateLeaderLowersNothingInASplitAndNamesItAfterAMinute(t *testing.T) {
	f := newTestFleet(t)
	key := f.submitChange(newReserveChange(10, "site-39"))
	f.setCut(testRegionSize, true)
	f.advanceWithFlushes(abandonTimeout+time.Second, time.Second)
	require.Nil(t, f.State.Results.Find(key))
	abandoned := f.TakeAbandonedChanges()
	require.Len(t, abandoned, 1)
	require.Empty(t, abandoned[0].Split)
	require.Empty(t, f.GetView(f.getTime()).FindSplit())
	require.Contains(t, f.GetView(f.getTime()).DescribeLateness(), "why 10 of 40 sites are out of contact")

	f.advanceWithFlushes(time.Minute, time.Second)
	require.NotEmpty(t, f.GetView(f.getTime()).FindSplit())
}

func TestLateCenterProbesRarely(t *testing.T) {
	countProbes := func(flushInterval time.Duration) uint64 {
		f := newTestFleet(t)
		f.advanceWithFlushes(2*time.Second, flushInterval)
		firstToken := f.leader.checks.token
		for index := range 8 {
			f.submitChange(newReserveChange(float64(19-index), "site-0"))
			f.advanceWithFlushes(time.Second, flushInterval)
		}
		return f.leader.checks.token - firstToken
	}
	require.GreaterOrEqual(t, countProbes(contact.FlushInterval), uint64(8))
	require.LessOrEqual(t, countProbes(time.Second), uint64(2))
}

func TestSplitOutlastsALaterDelayOfTheCenter(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(testRegionSize, true)
	f.advanceWithFlushes(2*contact.Timeout, contact.FlushInterval)
	for range 5 {
		require.NotEmpty(t, f.GetView(f.getTime()).FindSplit())
		f.advanceWithFlushes(2*time.Second, time.Second)
	}
}
