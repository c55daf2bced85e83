package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
)

func newDischarge(power client.Watts) client.LimitPowers {
	return client.LimitPowers{Discharge: &power}
}

func newLimitStep(start, end time.Duration, powers client.LimitPowers) client.LimitStep {
	return client.LimitStep{Start: apitest.StartTime.Add(start), End: apitest.StartTime.Add(end), LimitPowers: powers}
}

func TestInvalidLimitIsRefused(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	one, charge := newDischarge(1), client.LimitPowers{Charge: new(client.Watts(1))}
	first := newLimitStep(0, time.Hour, one)
	withSteps := func(steps ...client.LimitStep) client.LimitRequest {
		return client.LimitRequest{Default: one, Steps: steps}
	}
	for expected, request := range map[string]client.LimitRequest{
		"has no value":                  {},
		"expected number >= 0":          {LimitPowers: newDischarge(-1)},
		"exceeds the constant":          {LimitPowers: one, Default: newDischarge(2)},
		"neither a constant nor steps":  {LimitPowers: one, Default: charge},
		"both a constant and steps":     {LimitPowers: one, Default: one, Steps: []client.LimitStep{first}},
		"no default":                    {Steps: []client.LimitStep{first}},
		"step 1 has neither":            withSteps(newLimitStep(0, time.Hour, client.LimitPowers{})),
		"only one of the steps 1 and 2": withSteps(first, newLimitStep(time.Hour, 2*time.Hour, charge)),
		"step 1 lasts 1m0s":             withSteps(newLimitStep(0, time.Minute, one)),
		"before the end of step 1":      withSteps(first, first),
		"the last step ended":           withSteps(newLimitStep(-2*time.Hour, -time.Hour, one)),
		"expected within 400 days":      withSteps(newLimitStep(0, 10_000*time.Hour, one)),
	} {
		request.Scope = "fleet"
		_, err := f.operator.SetLimit(t.Context(), "feeder", request)
		require.ErrorContains(t, err, expected)
	}
	_, err := f.operator.SetLimit(t.Context(), "a b", client.LimitRequest{Scope: "fleet", LimitPowers: one})
	require.ErrorContains(t, err, "letters, digits")
	require.Empty(t, requireValue(f.operator.ListLimits(t.Context()))(t).Limits)
}

func TestLimitRaisesItsAlarms(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.runSeconds(1)
	f.cluster.AdvanceTime(10 * time.Second)
	request := client.LimitRequest{
		Scope:   "fleet",
		Default: newDischarge(10_000),
		Steps:   []client.LimitStep{newLimitStep(time.Hour, 2*time.Hour, newDischarge(0))},
	}
	change := requireValue(f.operator.SetLimit(t.Context(), "feeder", request))(t)
	require.Equal(t, client.StatePending, change.State)
	require.Contains(t, change.Warnings[0], "the default applies until the first step")
	for range 12 {
		f.cluster.ReportSite(0, 400_000, 50_000)
		for _, recorder := range f.cluster.AlarmRecorders {
			require.NoError(t, recorder.SaveTransitions(t.Context()))
		}
		f.cluster.AdvanceTime(time.Second)
	}
	messages := f.listAlarmMessages()
	require.Contains(t, messages["limit_pending"], "feeder by")
	require.Contains(t, messages["limit_exceeded"], "feeder by 40.000 kW")
	held := requireValue(f.operator.GetLimit(t.Context(), "feeder"))(t).HeldSites
	require.Equal(t, []string{"site-1", "no_contact"}, []string{held[len(held)-1].SiteID, held[len(held)-1].Cause})

	request.Default = newDischarge(20_000)
	requireValue(f.operator.SetLimit(t.Context(), "feeder", request))(t)
	require.Equal(t, client.StateSuperseded, requireValue(f.operator.GetChange(t.Context(), change.Key))(t).State)
}

func TestLimitNamesTheSaleThatItEndangers(t *testing.T) {
	f := startDeliveryFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.submitSchedule("north", time.Hour, 60_000)
	setLimit := func(power client.Watts) []string {
		request := client.LimitRequest{Scope: "north", LimitPowers: newDischarge(power)}
		return requireValue(f.operator.SetLimit(t.Context(), "feeder", request))(t).Warnings
	}
	require.Empty(t, setLimit(100_000))
	require.Contains(t, fmt.Sprint(setLimit(30_000)), "schedule 1")
}

func TestRepeatedLimitReturnsItsFirstResultAfterItsLastStep(t *testing.T) {
	f := startDeliveryFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	request := client.LimitRequest{
		Scope: "north", Default: newDischarge(0),
		Steps: []client.LimitStep{newLimitStep(0, time.Hour, newDischarge(1))},
	}
	ctx := client.WithIdempotencyKey(t.Context(), "limit-1")
	first := requireValue(f.operator.SetLimit(ctx, "feeder", request))(t)
	f.cluster.AdvanceTime(2 * time.Hour)
	require.Equal(t, first.Version, requireValue(f.operator.SetLimit(ctx, "feeder", request))(t).Version)
	_, err := f.operator.SetLimit(t.Context(), "feeder", request)
	require.ErrorContains(t, err, "the last step ended")
}
