package openadr_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

const exportLimit = "EXPORT_CAPACITY_LIMIT"

// requireStepsAfter compares the power and the length of each step of the discharge limit, and returns that limit.
func (f *fixture) requireStepsAfter(t *testing.T, delay time.Duration, expected ...string) client.LimitReport {
	t.Helper()
	f.pollAfter(delay)
	report, err := f.operator.GetLimit(t.Context(), "openadr-discharge")
	require.NoError(t, err)
	var actual []string
	for _, step := range report.Steps {
		actual = append(actual, fmt.Sprint(step.Discharge.KW(), "kW ", step.End.Sub(step.Start)))
	}
	require.Equal(t, expected, actual)
	require.Nil(t, report.Present.Charge)
	return report
}

func TestLimitFollowsTheEvents(t *testing.T) {
	f := startFixture(t)
	f.Settings.Mappings = append(
		f.Settings.Mappings,
		client.OpenADRMapping{
			PayloadType: exportLimit,
			Action:      client.OpenADRDischargeLimit,
			Scale:       1000,
			Scope:       "fleet",
		},
	)
	f.saveSettings()
	f.setValue("a", exportLimit, 0, "PT1H", 40, 9)
	f.setValue("b", exportLimit, 10*time.Minute, "PT10M", 0, 9)
	f.setValue("c", exportLimit, 15*time.Minute, "PT15M", 70, 1)
	first := f.requireStepsAfter(t, time.Minute, "40kW 10m0s", "0kW 5m0s", "70kW 15m0s", "40kW 30m0s")
	later := f.requireStepsAfter(t, 15*time.Minute, "40kW 10m0s", "0kW 5m0s", "70kW 15m0s", "40kW 30m0s")
	require.Equal(t, first.SavedAt, later.SavedAt)

	f.deleteEvent("c")
	f.requireStepsAfter(t, time.Minute, "0kW 10m0s", "40kW 40m0s")
	f.setValue("d", exportLimit, time.Hour, "PT1H", -1, 9)
	f.pollAfter(time.Hour)
	f.requireProblem("d", "negative")
	list, err := f.operator.ListLimits(t.Context())
	require.NoError(t, err)
	require.Empty(t, list.Limits)

	f.Settings.Mappings[len(f.Settings.Mappings)-1].Default = new(client.Watts(0))
	f.saveSettings()
	require.Zero(t, *f.requireStepsAfter(t, time.Minute).Present.Discharge)
}

func TestLimitMappingNeedsOneKnownScope(t *testing.T) {
	f := startFixture(t)
	valid := client.OpenADRMapping{PayloadType: "A", Action: client.OpenADRChargeLimit, Scale: 1000, Scope: "fleet"}
	for expected, modify := range map[string]func(*client.OpenADRMapping){
		"needs a scope":   func(m *client.OpenADRMapping) { m.Action, m.Scope = client.OpenADRDischargeLimit, "" },
		"does not exist":  func(m *client.OpenADRMapping) { m.Action, m.Scope = client.OpenADRDischargeLimit, "nowhere" },
		"the same scope":  func(m *client.OpenADRMapping) { m.Default = new(client.Watts(1)) },
		"only the action": func(m *client.OpenADRMapping) { m.Action = client.OpenADRIgnore },
	} {
		other := valid
		other.PayloadType = "B"
		modify(&other)
		f.Settings.Mappings = []client.OpenADRMapping{valid, other}
		_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
		require.ErrorContains(t, err, expected)
	}
}
