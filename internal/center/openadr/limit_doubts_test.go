package openadr_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/openadr/openadrtest"
)

func startLimitedFixture(t *testing.T) *fixture {
	f := startFixtureWithLimits(t, "north")
	f.setValue("a", exportLimit, 0, "PT1H", 40, 1)
	require.Equal(t, []string{"openadr-discharge 40"}, f.listLimitsAfter(time.Minute))
	return f
}

func TestInvalidEventOfAnotherActionKeepsNoDeletedLimit(t *testing.T) {
	for _, period := range []string{`{"start":"2027-07-15T12:00:00","duration":"PT1H"}`, `{"start":7}`} {
		f := startLimitedFixture(t)
		f.SetEvent("b", `"intervalPeriod":`+period+`,"intervals":[{"payloads":[{"type":"PRICE","values":[1]}]}]`)
		f.deleteEvent("a")
		limits := f.listLimitsAfter(time.Minute)
		require.Empty(t, limits, period)
	}
}

func TestModificationWithoutAValidPayloadTypeLiftsNoLimit(t *testing.T) {
	const descriptors = `"payloadDescriptors":[{"payloadType":"` + exportLimit + `"}]`
	for _, content := range []string{
		`"intervals":[{"payloads":[{"values":[40]}]}]`,
		`"intervals":[{"payloads":[{"type":"export_capacity_limit","values":[40]}]}]`,
		descriptors + `,"intervals":[{"payloads":[{"values":[40]}]}]`,
		descriptors + `,"intervals":[{"id":0}]`,
		descriptors,
	} {
		f := startLimitedFixture(t)
		start := apitest.StartTime.Format(time.RFC3339)
		f.SetEvent("a", fmt.Sprintf(`"intervalPeriod":{"start":%q,"duration":"PT1H"},%s`, start, content))
		limits := f.listLimitsAfter(time.Minute)
		require.Equal(t, []string{"openadr-discharge 40"}, limits, content)
		require.NotEmpty(t, f.pollAfter(time.Minute).Events[0].Problem, content)
		f.deleteEvent("a")
		require.Empty(t, f.listLimitsAfter(time.Minute))
	}
}

func TestSettingsEndARunningLimitOnlyWithThatIntent(t *testing.T) {
	for name, edit := range map[string]func(*client.OpenADRMapping){
		"action": func(m *client.OpenADRMapping) { m.Action, m.Scope = client.OpenADRIgnore, "" },
		"scope":  func(m *client.OpenADRMapping) { m.Scope = "site:a" },
		"type":   func(m *client.OpenADRMapping) { m.PayloadType = "OTHER" },
	} {
		f := startLimitedFixture(t)
		mapping := f.findExportMapping()
		mapping.Scope = "fleet"
		f.saveSettings()
		f.pollAfter(time.Minute)
		edit(mapping)
		_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
		require.ErrorContains(t, err, "limit openadr-discharge is in force", name)
		f.Settings.FreesSites = true
		f.saveSettings()
	}
}

func TestSlowReportDoesNotWaitForTheNextPollInterval(t *testing.T) {
	f := startFixture(t)
	f.Settings.PollSeconds = 3600
	f.saveSettings()
	f.SetCall("a", startNow, "PT1M", 5)
	f.pollAfter(0)
	release := make(chan struct{})
	f.UpdateState(func(state *openadrtest.State) {
		state.DelayRequest = func(request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/reports") {
				<-release
			}
		}
	})
	f.pollAfter(time.Hour)
	close(release)
	for attempt := 0; attempt < 500 && len(f.ListReports()) == 0; attempt++ {
		time.Sleep(10 * time.Millisecond)
		f.pollAfter(time.Second)
	}
	require.Len(t, f.ListReports(), 1)
}

// findExportMapping returns the mapping of exportLimit in f.Settings.
func (f *fixture) findExportMapping() *client.OpenADRMapping {
	return &f.Settings.Mappings[slices.IndexFunc(f.Settings.Mappings, func(m client.OpenADRMapping) bool {
		return m.PayloadType == exportLimit
	})]
}

func TestMisspelledPayloadTypeLiftsNoLimit(t *testing.T) {
	const descriptors = `"payloadDescriptors":[{"payloadType":"` + exportLimit + `"}],`
	for _, test := range []struct{ descriptors, payloadType string }{
		{descriptors, exportLimit + " "}, {descriptors, "EXPORT_LIMIT"}, {"", exportLimit + " "},
	} {
		f := startLimitedFixture(t)
		f.SetEvent("a", fmt.Sprintf(
			`"intervalPeriod":{"start":%q,"duration":"PT1H"},%s"intervals":[{"payloads":[{"type":%q,"values":[40]}]}]`,
			apitest.StartTime.Format(time.RFC3339), test.descriptors, test.payloadType))
		limits := f.listLimitsAfter(time.Minute)
		require.Equal(t, []string{"openadr-discharge 40"}, limits, "the limits of %v", test)
		f.deleteEvent("a")
		require.Empty(t, f.listLimitsAfter(time.Minute))
	}
}

func TestWiderScopeKeepsTheSavedSteps(t *testing.T) {
	f := startLimitedFixture(t)
	f.setValue("a", exportLimit, 0, "PT1H", -1, 1)
	f.pollAfter(time.Minute)
	f.findExportMapping().Scope = "fleet"
	f.saveSettings()
	limits := f.listLimitsAfter(time.Minute)
	require.Equal(t, []string{"openadr-discharge 40"}, limits, "the limits")
}

func TestSettingsWithoutTheDefaultOrProgramOfALimitNeedThatIntent(t *testing.T) {
	for name, edit := range map[string]func(*fixture){
		"default": func(f *fixture) { f.findExportMapping().Default = nil },
		"program": func(f *fixture) { f.Settings.ProgramID = "other" },
	} {
		f := startLimitedFixture(t)
		f.findExportMapping().Default = new(client.Watts(90_000))
		f.saveSettings()
		f.pollAfter(time.Minute)
		edit(f)
		_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
		require.ErrorContains(t, err, "limit openadr-discharge is in force", name)
		f.Settings.FreesSites = true
		f.saveSettings()
	}
}

func TestSettingsOfADisabledClientEndALimitOnlyWithThatIntent(t *testing.T) {
	f := startLimitedFixture(t)
	_, err := f.operator.DisableOpenADR(t.Context())
	require.NoError(t, err)
	f.pollAfter(time.Minute)
	f.pollAfter(time.Minute)
	f.findExportMapping().PayloadType = "OTHER"
	_, err = f.operator.SetOpenADR(t.Context(), f.Settings)
	require.ErrorContains(t, err, "limit openadr-discharge is in force")
}

func TestAnotherProgramOfADisabledClientEndsALimitOnlyWithThatIntent(t *testing.T) {
	f := startLimitedFixture(t)
	_, err := f.operator.DisableOpenADR(t.Context())
	require.NoError(t, err)
	other := f.Settings
	other.ProgramID = "other"
	_, err = f.operator.SetOpenADR(t.Context(), other)
	require.ErrorContains(t, err, "limit openadr-discharge is in force")
	f.saveSettings()
	require.Equal(t, []string{"openadr-discharge 40"}, f.listLimitsAfter(time.Minute))
}

func TestOtherTargetsEndALimitOnlyWithThatIntent(t *testing.T) {
	f := startFixtureWithLimits(t, "north")
	f.SetEvent("a", fmt.Sprintf(`"targets":["batteries"],"intervalPeriod":{"start":%q,"duration":"PT1H"},
		"intervals":[{"payloads":[{"type":%q,"values":[40]}]}]`, apitest.StartTime.Format(time.RFC3339), exportLimit))
	require.Equal(t, []string{"openadr-discharge 40"}, f.listLimitsAfter(time.Minute))
	f.Settings.Targets = []string{"batteries", "other"}
	f.saveSettings()
	f.Settings.Targets = []string{"other"}
	_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
	require.ErrorContains(t, err, `its event "a" has another program_id or other targets`)
	f.Settings.FreesSites = true
	f.saveSettings()
	require.Empty(t, f.listLimitsAfter(time.Minute))
}

func TestUnknownPayloadTypeWithoutDescriptorsLiftsNoLimit(t *testing.T) {
	f := startLimitedFixture(t)
	for _, payloadType := range []string{"EXPORT_LIMIT", "OTHER"} {
		f.setValue("a", payloadType, 0, "PT1H", 50, 1)
		require.Equal(t, []string{"openadr-discharge 40"}, f.listLimitsAfter(time.Minute), payloadType)
		require.Contains(t, f.pollAfter(time.Minute).Events[0].Problem, `expected "`+exportLimit)
	}
	f.setValue("a", exportLimit, 0, "PT1H", 50, 1)
	require.Equal(t, []string{"openadr-discharge 50"}, f.listLimitsAfter(time.Minute))
	f.setValue("b", "OTHER", 0, "PT1H", 50, 1)
	f.deleteEvent("a")
	require.Empty(t, f.listLimitsAfter(time.Minute))
}
