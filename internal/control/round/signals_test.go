package round

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSignalExpiresAlthoughCalendarTimeStepsBack(t *testing.T) {
	f := newTestFleet(t)
	value := &fleet.SignalValue{Power: 100 * units.Kilowatt, Timeout: 10 * time.Second}
	f.commitCommand(&fleet.Command{
		Kind: fleet.KindDispatch, Time: fleet.UnixMilli(f.getTime().Wall.Add(time.Hour).UnixMilli()),
		Requests: []fleet.Request{{Change: fleet.Change{Key: "signal", SetSignal: value}}},
	})
	f.advanceTime(5 * time.Second)
	f.assertPower(len(f.sites), value.Power)
	f.advanceTime(6 * time.Second)
	f.assertPower(len(f.sites), 0)
}
