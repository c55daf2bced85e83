package controlplane

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// fixedClockHost implements only what FlushRecords calls.
type fixedClockHost struct {
	removalHost
	at contact.Time
}

func (h fixedClockHost) ReadClocks() contact.Time     { return h.at }
func (fixedClockHost) SendBatches([]contact.Outgoing) {}

func TestInstantBeforeAStepForwardIsDatedWithoutIt(t *testing.T) {
	steppedAt, step, state := fleet.UnixMilli(1_800_000_000_000), time.Hour, fleet.NewState()
	state.Apply(1, 1, &fleet.Command{ClusterVersion: 4, Time: steppedAt})
	state.Apply(2, 1, &fleet.Command{
		Kind: fleet.KindDispatch, Time: steppedAt, ClockSteps: fleet.ClockSteps{Held: step},
		Requests: []fleet.Request{{Change: fleet.Change{Key: "step", AcceptClockStep: &step}}},
	})
	at := contact.Time{Now: units.Instant(time.Minute), Wall: steppedAt.Add(step + 10*time.Second).Time()}
	node := New(1, contact.NewExchange(1, 1), fixedClockHost{at: at}, slog.New(slog.DiscardHandler))
	node.Sessions = session.NewTable(session.Config{})
	node.Contacts.SetSavedCalendar(state.Calendar.GetSaved())
	node.FlushRecords()
	for age, expected := range map[time.Duration]time.Duration{
		0: step + 10*time.Second, 10 * time.Second: step, 11 * time.Second: -time.Second,
		2 * time.Hour: 10*time.Second - 2*time.Hour,
	} {
		require.Equal(t, expected, node.ConvertToFleetTime(at.Now.Add(-age)).Sub(steppedAt.Time()), "age %v", age)
	}
}
