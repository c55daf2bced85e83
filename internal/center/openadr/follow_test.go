package openadr_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/openadr/openadrtest"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

const (
	day      = 24 * time.Hour
	setpoint = "DISPATCH_SETPOINT"
)

// setValue sets an event for the whole program, with one interval from offset after apitest.StartTime.
func (f *fixture) setValue(id, payloadType string, offset time.Duration, duration string, value float64, priority int) {
	f.SetEvent(id, fmt.Sprintf(`"priority":%d,"intervalPeriod":{"start":%q,"duration":%q},
		"intervals":[{"id":0,"payloads":[{"type":%q,"values":[%g]}]}]`,
		priority, apitest.StartTime.Add(offset).Format(time.RFC3339), duration, payloadType, value))
}

func (f *fixture) deleteEvent(id string) {
	f.UpdateState(func(state *openadrtest.State) { delete(state.Events, id) })
}

// requirePricesAfter polls, and compares the prices at offsets from apitest.StartTime. Zero stands for no price.
func (f *fixture) requirePricesAfter(delay time.Duration, expected map[time.Duration]float64) {
	f.t.Helper()
	f.pollAfter(delay)
	actual := map[time.Duration]float64{}
	f.cluster.UpdateView(func(view *round.View) {
		for offset := range expected {
			book := view.State.Economics.GetMarketPrices(0, commercial.DayAhead)
			actual[offset] = 0
			if price, isSaved := book.GetPrice(apitest.StartTime.Add(offset), commercial.PriceInterval); isSaved {
				actual[offset] = price
			}
		}
	})
	require.Equal(f.t, expected, actual)
}

// requireProblem expects the event's alarm, and exactly one audit record however often the server is polled.
func (f *fixture) requireProblem(id, reason string) {
	f.t.Helper()
	f.pollAfter(time.Second)
	f.pollAfter(time.Second)
	alarms, err := f.operator.ListAlarms(f.t.Context())
	require.NoError(f.t, err)
	require.Regexp(f.t, fmt.Sprintf("openadr_event_refused.*event %q.*%s", id, reason), fmt.Sprint(alarms))
	page, err := f.operator.ListAuditRecords(f.t.Context(), client.AuditQuery{
		From: apitest.StartTime, To: apitest.StartTime.Add(day), Actor: "(openadr)",
	})
	require.NoError(f.t, err)
	page.Records = slices.DeleteFunc(page.Records,
		func(record client.AuditRecord) bool { return record.Operation != "follow_openadr_event" })
	require.Len(f.t, page.Records, 1)
	require.Equal(f.t, "event_id="+id, page.Records[0].Detail)
	require.Regexp(f.t, reason, page.Records[0].Reason)
}

func TestAnnouncedCallIsPlacedAtOnceBesideOneForNow(t *testing.T) {
	f := startFixture(t)
	f.setValue("tomorrow", setpoint, day, "PT2H", -7, 1)
	f.requireCallsAfter(0, "scheduled 7kW 7200s")
	f.SetCall("now", startNow, "PT1H", 5)
	f.requireCallsAfter(time.Second, "active 5kW 3600s", "scheduled 7kW 7200s")
	f.deleteEvent("tomorrow")
	f.requireCallsAfter(time.Second, "active 5kW 3600s", "cancelled 7kW 7200s")
}

func TestZeroPowerOfAHigherPriorityInterruptsACall(t *testing.T) {
	f := startFixture(t)
	f.setValue("call", setpoint, 0, "PT4H", -5, 9)
	f.setValue("pause", setpoint, time.Hour, "PT1H", 0, 0)
	f.requireCallsAfter(0, "scheduled 5kW 7200s", "active 5kW 3600s")
	f.requireCallsAfter(90*time.Minute, "scheduled 5kW 7200s", "completed 5kW 3600s")
	f.requireCallsAfter(time.Hour, "active 5kW 7200s", "completed 5kW 3600s")
}

func TestLongIntervalsKeepTheirTimes(t *testing.T) {
	f := startFixture(t)
	f.SetEvent("long", `"intervalPeriod":{"start":"2027-06-15T16:00:00Z"},"intervals":[
		{"id":0,"intervalPeriod":{"duration":"P1M"},"payloads":[{"type":"DISPATCH_SETPOINT","values":[-5]}]},
		{"id":1,"intervalPeriod":{"duration":"PT1H"},"payloads":[{"type":"DISPATCH_SETPOINT","values":[-6]}]}]`)
	f.requireCallsAfter(0, "scheduled 6kW 3600s", "active 5kW 86400s")
}

func TestEndedEventsDoNotBlockACall(t *testing.T) {
	f := startFixture(t)
	for index := range 1100 {
		f.setValue(fmt.Sprint(index), "PRICE", -time.Duration(index+1)*time.Hour, "PT1H", 1, 1)
	}
	f.setValue("call", setpoint, 0, "PT1H", -5, 1)
	f.requireCallsAfter(0, "active 5kW 3600s")
	require.Len(t, f.pollAfter(time.Second).Events, 25)
}

func TestEventThatStartedOnReceiptNeverStartsAgain(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.pollAfter(0)
	f.pollAfter(2 * day)
	f.pollAfter(time.Second)
	f.requireCallsAfter(time.Second, "completed 5kW 3600s")
}

func TestEventForAnotherTargetIsNotFollowed(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.pollAfter(0)
	f.SetEvent("a", `"targets":["chargers"],"intervalPeriod":{"start":"`+startNow+`","duration":"PT1H"},
		"intervals":[{"id":7,"payloads":[{"type":"DISPATCH_SETPOINT","values":[-5]}]}]`)
	f.requireCallsAfter(time.Second, "ended_early 5kW 3600s")
}

func TestPricesFollowPriorityModificationAndDeletion(t *testing.T) {
	type prices = map[time.Duration]float64
	f := startFixture(t)
	f.setValue("a-peak", "PRICE", time.Hour, "PT3H", 9, 0)
	f.setValue("b-base", "PRICE", 0, "PT3H", 1, 5)
	f.requirePricesAfter(0, prices{0: 1000, time.Hour: 9000, 2 * time.Hour: 9000, 3 * time.Hour: 9000})
	f.setValue("a-peak", "PRICE", time.Hour, "PT2H", 9, 0)
	f.requirePricesAfter(time.Second, prices{0: 1000, time.Hour: 9000, 2 * time.Hour: 9000, 3 * time.Hour: 0})
	f.deleteEvent("a-peak")
	f.requirePricesAfter(90*time.Minute, prices{0: 1000, time.Hour: 9000, 2 * time.Hour: 1000})
	f.deleteEvent("b-base")
	f.requirePricesAfter(time.Second, prices{0: 1000, time.Hour: 9000, 2 * time.Hour: 0})
	require.Empty(t, f.pollAfter(time.Second).Events)
}

func TestDeletedEventRestoresTheOperatorsPrices(t *testing.T) {
	type prices = map[time.Duration]float64
	f := startFixture(t)
	setOperatorPrices := func(offset time.Duration, perMWh ...*float64) {
		update := commercial.PriceUpdate{
			Region: "north", Start: fleet.UnixMilli(apitest.StartTime.Add(offset).UnixMilli()), Interval: time.Hour,
			PerMWh: perMWh,
		}
		change := fleet.Change{Key: offset.String(), Economics: &commercial.Update{SetPrices: &update}}
		f.cluster.ApplyCommand(fleet.Command{Requests: []fleet.Request{{Change: change}}})
	}
	setOperatorPrices(time.Hour, new(30.0), new(9000.0), new(40.0))
	f.setValue("a", "PRICE", time.Hour, "PT4H", 9, 0)
	f.requirePricesAfter(0, prices{time.Hour: 9000, 2 * time.Hour: 9000, 3 * time.Hour: 9000, 4 * time.Hour: 9000})
	setOperatorPrices(3*time.Hour, new(50.0))
	f.requirePricesAfter(time.Second, prices{time.Hour: 9000, 3 * time.Hour: 50})
	f.setValue("a", "PRICE", time.Hour, "PT4H", 8, 0)
	f.requirePricesAfter(time.Second, prices{time.Hour: 8000, 2 * time.Hour: 8000, 3 * time.Hour: 8000})
	f.deleteEvent("a")
	f.requirePricesAfter(time.Second, prices{time.Hour: 30, 2 * time.Hour: 9000, 3 * time.Hour: 50, 4 * time.Hour: 0})
}

func TestEndlessPriceKeepsItsPastAndGrows(t *testing.T) {
	type prices = map[time.Duration]float64
	f := startFixture(t)
	f.setValue("a", "PRICE", -40*day, "P9999Y", 1, 0)
	f.requirePricesAfter(0, prices{0: 1000, 30 * day: 1000})
	f.setValue("a", "PRICE", -40*day, "P9999Y", 2, 0)
	f.requirePricesAfter(time.Hour, prices{0: 1000, time.Hour: 2000, 30 * day: 2000})
	f.requirePricesAfter(10*day, prices{0: 1000, 40 * day: 2000})
}

func TestEventThatIsNotFollowedHasAnAlarmAndAnAuditRecord(t *testing.T) {
	setUnits := func(payloadType, units string) func(*fixture) {
		return func(f *fixture) {
			f.SetEvent("a", fmt.Sprintf(`"intervalPeriod":{"start":"2027-07-14T16:00:00Z","duration":"PT1H"},
				"payloadDescriptors":[{"objectType":"EVENT_PAYLOAD_DESCRIPTOR","payloadType":%q,"units":%q}],
				"intervals":[{"id":0,"payloads":[{"type":%[1]q,"values":[-50]}]}]`, payloadType, units))
		}
	}
	for reason, setEvent := range map[string]func(*fixture){
		`units "PERCENT"`:         setUnits(setpoint, "PERCENT"),
		`units "KWH"`:             setUnits(setpoint, "KWH"),
		`units "KW"`:              setUnits("PRICE", "KW"),
		`"SIMPLE" has no mapping`: func(f *fixture) { f.setValue("a", "SIMPLE", 0, "PT1H", 1, 0) },
		"asks for charging":       func(f *fixture) { f.setValue("a", setpoint, 0, "PT1H", 5, 0) },
		"without a call":          func(f *fixture) { f.setValue("a", setpoint, -time.Hour, "PT1M", -5, 0) },
		"multiples of 5m":         func(f *fixture) { f.setValue("a", "PRICE", time.Minute, "PT1H", 1, 0) },
	} {
		t.Run(reason, func(t *testing.T) {
			f := startFixture(t)
			setEvent(f)
			f.requireProblem("a", reason)
			f.requireCallsAfter(0)
			f.requirePricesAfter(0, map[time.Duration]float64{30 * time.Minute: 0})
		})
	}
}

func TestIgnoredPayloadIsNoProblem(t *testing.T) {
	f := startFixture(t)
	f.Settings.Mappings = append(f.Settings.Mappings, client.OpenADRMapping{PayloadType: "GHG", Action: "ignore"})
	_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
	require.NoError(t, err)
	f.setValue("a", "GHG", 0, "PT1H", 1, 0)
	require.Empty(t, f.pollAfter(0).Events[0].Problem)
}

func TestRefusedCallHasAnAlarmAndIsPlacedOnceItFits(t *testing.T) {
	f := startFixture(t)
	var err error
	for err == nil {
		_, err = f.operator.PlaceStandbyCall(t.Context(),
			client.StandbyCallRequest{Power: 1, Start: apitest.StartTime.Add(day), DurationMS: 1000})
	}
	f.SetCall("a", formatOffset(time.Minute), "PT1H", 5) // A call that starts at once has further slots.
	f.requireProblem("a", "was refused: .* maximum")
	_, err = f.operator.EndStandbyCall(t.Context(), 1)
	require.NoError(t, err)
	f.pollAfter(time.Second)
	require.Empty(t, f.pollAfter(time.Second).Events[0].Problem)
	f.cluster.UpdateView(func(view *round.View) {
		require.EqualValues(t, 5000, view.State.Calls.ListOpen().Find(201).Power)
	})
}

func TestSecretIsSavedOnlyEncrypted(t *testing.T) {
	f := startFixture(t)
	f.cluster.UpdateView(func(view *round.View) {
		encoded, err := json.Marshal(view.State.OpenADR)
		require.NoError(t, err)
		require.NotContains(t, string(encoded), openadrtest.Secret)
		require.NotContains(t, string(view.State.OpenADR.Settings.EncryptedSecret), openadrtest.Secret)
	})
	require.NoError(t, os.WriteFile(f.cluster.KeyFile, []byte("another key, also of 32 bytes..."), 0o600))
	require.Contains(t, f.pollAfter(0).Failure, "run `zephra openadr set` again")
	require.NoError(t, os.Remove(f.cluster.KeyFile))
	_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
	require.ErrorContains(t, err, "zephra cluster write-secret-key")

	// The settings of an earlier release need no key.
	f.cluster.UpdateView(func(view *round.View) {
		view.State.OpenADR.Settings.ClientSecret, view.State.OpenADR.Settings.EncryptedSecret = openadrtest.Secret, nil
	})
	require.Equal(t, "connected", f.pollAfter(time.Second).State)
}
