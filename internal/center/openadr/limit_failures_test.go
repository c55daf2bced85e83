package openadr_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/openadr/openadrtest"
	"zephra.example/zephra/internal/control/fleet"
)

const importLimit = "IMPORT_CAPACITY_LIMIT"

func startFixtureWithLimits(t *testing.T, dischargeScope string) *fixture {
	f := startFixture(t)
	f.Settings.Mappings = append(f.Settings.Mappings,
		client.OpenADRMapping{
			PayloadType: exportLimit, Action: client.OpenADRDischargeLimit, Scale: 1000, Scope: dischargeScope,
		},
		client.OpenADRMapping{PayloadType: importLimit, Action: client.OpenADRChargeLimit, Scale: 1000, Scope: "north"},
	)
	f.saveSettings()
	return f
}

// setLimitEvent sets an event with both directions. The values and duration are JSON.
func (f *fixture) setLimitEvent(duration, exportValues, importValues, importUnits string) {
	f.SetEvent("a", fmt.Sprintf(`"intervalPeriod":{"start":%q,"duration":%s},
		"payloadDescriptors":[{"objectType":"EVENT_PAYLOAD_DESCRIPTOR","payloadType":%q,"units":%q}],
		"intervals":[{"id":0,"payloads":[{"type":%q,"values":%s},{"type":%q,"values":%s}]}]`,
		apitest.StartTime.Format(time.RFC3339), duration, importLimit, importUnits,
		importLimit, importValues, exportLimit, exportValues))
}

// listLimitsAfter returns the name and the present value of each limit.
func (f *fixture) listLimitsAfter(delay time.Duration) (limits []string) {
	f.pollAfter(delay)
	list, err := f.operator.ListLimits(f.t.Context())
	require.NoError(f.t, err)
	for _, limit := range list.Limits {
		for _, power := range []*client.Watts{limit.Present.Charge, limit.Present.Discharge} {
			if power != nil {
				limits = append(limits, fmt.Sprint(limit.Name, " ", power.KW()))
			}
		}
	}
	return limits
}

func TestInvalidModificationLiftsNoLimit(t *testing.T) {
	const hour = `"PT1H"`
	for name, test := range map[string]struct {
		duration, exportValues, importValues, importUnits string
		chargeKW, dischargeKW                             int
	}{
		"units of the other direction": {hour, "[70]", "[150]", "KVA", 50, 70},
		"negative later value":         {hour, "[70,-1]", "[80]", "KW", 80, 40},
		"lower value beside an error":  {hour, "[30,30,30,30,-1]", "[80]", "KW", 80, 30},
		"invalid duration":             {`"one hour"`, "[70]", "[80]", "KW", 50, 40},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixtureWithLimits(t, "north")
			f.setLimitEvent(hour, "[40]", "[50]", "KW")
			f.pollAfter(time.Minute)
			f.setLimitEvent(test.duration, test.exportValues, test.importValues, test.importUnits)
			expected := []string{
				fmt.Sprint("openadr-charge ", test.chargeKW), fmt.Sprint("openadr-discharge ", test.dischargeKW),
			}
			require.ElementsMatch(t, expected, f.listLimitsAfter(time.Minute))
			require.ElementsMatch(t, expected, f.listLimitsAfter(45*time.Minute))
			require.Empty(t, f.listLimitsAfter(20*time.Minute), "a limit still ends at its stated end")
		})
	}
}

func TestReconnectionLiftsNoLimitBeforeACompleteList(t *testing.T) {
	f := startFixtureWithLimits(t, "north")
	f.setValue("a", exportLimit, 0, "PT1H", 40, 1)
	f.pollAfter(time.Minute)
	f.interceptRequests("GET /events", http.StatusServiceUnavailable, "{}")
	_, err := f.operator.DisableOpenADR(t.Context())
	require.NoError(t, err)
	f.saveSettings()
	require.Equal(t, []string{"openadr-discharge 40"}, f.listLimitsAfter(time.Minute))
	f.UpdateState(func(state *openadrtest.State) { state.Intercept = nil })
	f.deleteEvent("a")
	require.Empty(t, f.listLimitsAfter(time.Minute))
}

func TestRefusedDirectionDoesNotBlockTheOther(t *testing.T) {
	f := startFixtureWithLimits(t, "site:a")
	other := []fleet.SiteDefinition{{ID: "b", Region: "north", Capacity: 1000, RatedPower: 1000}}
	f.cluster.ApplyCommand(fleet.Command{Requests: []fleet.Request{
		{Change: fleet.Change{Key: "b", AddSites: other}}, {Change: fleet.Change{Key: "c", RetireSite: "a"}},
	}})
	f.setLimitEvent(`"PT1H"`, "[40]", "[50]", "KW")
	require.Equal(t, []string{"openadr-charge 50"}, f.listLimitsAfter(time.Minute))
	require.Contains(t, f.pollAfter(10*time.Second).Failure, "openadr-discharge")
}

// The server answers for reports only after the polls, so a poll that waits for it fails with a timeout.
func TestSlowReportsDelayNoCall(t *testing.T) {
	f := startFixture(t)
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
	failure := f.pollAfter(2 * time.Minute).Failure
	close(release)
	require.Empty(t, failure)
	f.pollAfter(time.Minute)
	f.requireReports("[-1]")
}
