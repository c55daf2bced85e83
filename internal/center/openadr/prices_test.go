package openadr_test

import (
	"fmt"
	"testing"
	"time"

	"zephra.example/zephra/client"
)

// setHourlyPrices sets an event of a low priority with one interval for each hour from the start of the test.
func (f *fixture) setHourlyPrices(perKWh ...int) {
	intervals := ""
	for hour, price := range perKWh {
		intervals += fmt.Sprintf(`,{"id":%d,"payloads":[{"type":"PRICE","values":[%d]}]}`, hour, price)
	}
	f.SetEvent("base", fmt.Sprintf(`"priority":5,"intervalPeriod":{"start":%q,"duration":"PT1H"},"intervals":[%s]`,
		formatOffset(0), intervals[1:]))
}

func TestPastPriceOfADeletedEventStays(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"later interval": func(f *fixture) { f.setHourlyPrices(1, 2, 3, 5) },
		"same settings":  (*fixture).saveSettings,
		"other mapping": func(f *fixture) {
			f.Settings.Mappings = append(f.Settings.Mappings, client.OpenADRMapping{PayloadType: "X", Action: "ignore"})
			f.saveSettings()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.setHourlyPrices(1, 2, 3, 4)
			f.setValue("peak", "PRICE", 0, "PT4H", 9, 0)
			f.pollAfter(0)
			f.deleteEvent("peak")
			f.pollAfter(2 * time.Hour)
			change(f)
			f.requirePricesAfter(time.Second, map[time.Duration]float64{0: 9000, time.Hour: 9000, 2 * time.Hour: 3000})
		})
	}
}

func TestPastPriceIsCorrectedToThePresentOne(t *testing.T) {
	f := startFixture(t)
	f.setHourlyPrices(9, 1)
	f.pollAfter(0)
	f.setHourlyPrices(1, 1)
	f.requirePricesAfter(90*time.Minute, map[time.Duration]float64{0: 1000, time.Hour: 1000})
}

func TestChangedMappingCorrectsAndRemovesPrices(t *testing.T) {
	f := startFixture(t)
	f.setHourlyPrices(1, 2, 3)
	f.pollAfter(0)
	f.Settings.Mappings[1].Scale = 1
	f.saveSettings()
	f.requirePricesAfter(time.Hour, map[time.Duration]float64{0: 1, time.Hour: 2, 2 * time.Hour: 3})
	f.Settings.Mappings[1].Action = client.OpenADRRealTimePrice
	f.saveSettings()
	f.requirePricesAfter(time.Hour, map[time.Duration]float64{0: 1, time.Hour: 2, 2 * time.Hour: 0})
}
