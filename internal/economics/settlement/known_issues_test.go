package settlement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

func TestKnownIssueSignalInRepeatedTimeIsNotSettledDuringAnUpgrade(t *testing.T) {
	f := newStepFixtureAtVersion(t, time.Minute, 3)
	value := fleet.Change{SetSignal: &fleet.SignalValue{Power: 7_200, Timeout: 5 * time.Second}}
	f.runSeconds(30, value)
	f.stepClocks(-20 * time.Second)
	f.runSeconds(16, value)
	f.runSeconds(600)
	row := f.listRows()["signal"]
	expectedfailure.Run(t, "request of both passes", func(t require.TestingT) {
		require.EqualValues(t, 100, row.Requested, "request of both passes")
	})
}
