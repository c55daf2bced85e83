package alarmlog

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestAlarmKeepsItsNewestAndLongestLastingRevisions(t *testing.T) {
	var alarm Alarm
	alarm.addRevision(Revision{Time: 0, Message: "lasted a minute"}, true)
	for index := range 100 {
		alarm.addRevision(Revision{Time: units.UnixMilli(60_000 + 5_000*index), Message: strconv.Itoa(index)}, true)
	}
	require.Len(t, alarm.Revisions, maxRevisionCount)
	require.Equal(t, "lasted a minute", alarm.Revisions[0].Message)
	require.Equal(t, "99", alarm.GetNewestRevision().Message)
}

// No message but the peak holds for over 5 s. Each of those of 5 s is followed by 100 that hold for 1 s.
func TestDroppedRevisionsDoNotLengthenTheirPredecessorFromVersion4(t *testing.T) {
	for _, savesDroppedDuration := range []bool{false, true} {
		var alarm Alarm
		var now units.UnixMilli
		addMessage := func(message string, duration units.UnixMilli) {
			alarm.addRevision(Revision{Time: now, Message: message}, savesDroppedDuration)
			now += duration
		}
		for cycle := range 2 * maxRevisionCount {
			if cycle == 30 {
				addMessage("peak", 30_000)
			}
			addMessage("steady", 5_000)
			for index := range 100 {
				addMessage(strconv.Itoa(index), 1_000)
			}
		}
		isPeak := func(revision Revision) bool { return revision.Message == "peak" }
		require.Equal(t, savesDroppedDuration, slices.ContainsFunc(alarm.Revisions, isPeak))
	}
}
