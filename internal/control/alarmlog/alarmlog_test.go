package alarmlog

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestAlarmKeepsItsNewestAndLongestLastingRevisions(t *testing.T) {
	var alarm Alarm
	alarm.addRevision(Revision{Time: 0, Message: "lasted a minute"})
	for index := range 100 {
		alarm.addRevision(Revision{Time: units.UnixMilli(60_000 + 5_000*index), Message: strconv.Itoa(index)})
	}
	require.Len(t, alarm.Revisions, maxRevisionCount)
	require.Equal(t, "lasted a minute", alarm.Revisions[0].Message)
	require.Equal(t, "99", alarm.GetNewestRevision().Message)
}
