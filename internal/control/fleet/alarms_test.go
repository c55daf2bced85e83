package fleet

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlarmKeepsItsNewestAndLongestLastingRevisions(t *testing.T) {
	var alarm Alarm
	alarm.addRevision(AlarmRevision{Time: 0, Message: "lasted a minute"})
	for index := range 100 {
		alarm.addRevision(AlarmRevision{Time: UnixMilli(60_000 + 5_000*index), Message: strconv.Itoa(index)})
	}
	require.Len(t, alarm.Revisions, maxAlarmRevisionCount)
	require.Equal(t, "lasted a minute", alarm.Revisions[0].Message)
	require.Equal(t, "99", alarm.GetNewestRevision().Message)
}
