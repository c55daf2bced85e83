package controlplane

import (
	"log/slog"
	"strconv"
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

// The steps are accepted a minute apart, each by two requests.
func TestInstantIsDatedWithoutEachLaterStep(t *testing.T) {
	start, state := fleet.UnixMilli(1_800_000_000_000), fleet.NewState()
	state.Apply(1, 1, &fleet.Command{ClusterVersion: 4, Time: start})
	for index, step := range []time.Duration{-45 * time.Second, time.Hour, time.Hour} {
		accepted := state.Calendar.AcceptedSteps
		command := &fleet.Command{
			Kind: fleet.KindDispatch, Time: start.Add(time.Duration(index+1)*time.Minute + accepted),
			ClockSteps: fleet.ClockSteps{Accepted: accepted, Held: step},
		}
		for _, key := range []string{"first", "second"} {
			change := fleet.Change{Key: key + strconv.Itoa(index), AcceptClockStep: &step}
			command.Requests = append(command.Requests, fleet.Request{Change: change})
		}
		state.Apply(uint64(index+2), 1, command)
	}
	const elapsed = 4 * time.Minute
	at := contact.Time{Now: units.Instant(time.Hour), Wall: start.Add(elapsed + state.Calendar.AcceptedSteps).Time()}
	node := New(1, contact.NewExchange(1, 1), fixedClockHost{at: at}, slog.New(slog.DiscardHandler))
	node.Sessions = session.NewTable(session.Config{})
	require.Equal(t, at.Wall, node.GetCalendarTime())
	node.Contacts.SetSavedCalendar(state.Calendar.GetSaved())
	node.FlushRecords()
	require.WithinDuration(t, at.Wall, node.GetCalendarTime(), 0)
	for seconds, expected := range map[time.Duration]time.Duration{59: 59, 61: 16, 119: 74, 121: 3676, 181: 7336} {
		converted := node.ConvertToFleetTime(at.Now.Add(seconds*time.Second - elapsed))
		require.Equal(t, expected*time.Second, converted.Sub(start.Time()), "%d s after the start", seconds)
	}
}
