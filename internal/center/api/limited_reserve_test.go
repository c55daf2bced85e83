package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
)

// startCallableFixture has a commitment of 50 kWh, which site-0 holds.
func startCallableFixture(t *testing.T) alarmFixture {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.runSeconds(1)
	settings := client.SettingsUpdate{Commitment: new(client.WattHours(50_000))}
	requireValue(f.operator.UpdateSettings(t.Context(), settings))(t)
	var shares fleet.Command
	shares.Shares.Add(0, 100_000)
	f.cluster.ApplyCommand(shares)
	f.runSeconds(1)
	require.EqualValues(t, 50_000, requireValue(f.operator.GetFleetStatus(t.Context()))(t).Callable)
	return f
}

func TestLimitedReserveIsShownAsUndeliverable(t *testing.T) {
	f := startCallableFixture(t)
	// 5 kW pass 20 kWh in the default call duration of 4 hours.
	powers := allowance.Powers{5_000, allowance.Unlimited}
	limit := &allowance.Limit{Name: "line", Scope: scopetree.Scope{SiteID: "site-0"}, Base: powers, Default: powers}
	change := fleet.Change{Key: "line", SetLimit: limit}
	f.cluster.ApplyCommand(fleet.Command{Requests: []fleet.Request{{Change: change}}})
	status := requireValue(f.operator.GetFleetStatus(t.Context()))(t)
	require.Equal(t, status.EnforcedReserve-20_000, status.Undeliverable)
	require.EqualValues(t, 30_000, status.UndeliverableCommitment)
	require.EqualValues(t, 20_000, status.Callable)
}

func TestCallableReserveCountsTheLowestStepWithinTheCallDuration(t *testing.T) {
	f := startCallableFixture(t)
	getCallable := func(stepStart time.Duration) client.WattHours {
		requireValue(f.operator.SetLimit(t.Context(), "feeder", client.LimitRequest{
			Scope: "fleet", Default: newDischarge(1_000_000),
			Steps: []client.LimitStep{newLimitStep(stepStart, stepStart+time.Hour, newDischarge(0))},
		}))(t)
		return requireValue(f.operator.GetFleetStatus(t.Context()))(t).Callable
	}
	require.EqualValues(t, 50_000, getCallable(5*time.Hour), "before a step after the call duration")
	require.Zero(t, getCallable(2*time.Hour), "before a step within the call duration")
}
