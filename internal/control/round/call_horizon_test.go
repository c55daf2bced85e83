package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// The short call exceeds the rated power by 600 kW. The commitment of 300 kWh covers the energy of both calls.
func TestLongerCallKeepsTheShortfallOfAnAnnouncedCall(t *testing.T) {
	for _, longPower := range []units.Watts{units.Kilowatt, 100 * units.Kilowatt} {
		m := newTightModel(0)
		start, shortPower := m.getTime().Wall.Add(time.Minute), 600*units.Kilowatt
		for _, site := range m.sites {
			shortPower += site.RatedPower
		}
		m.announceCall(shortPower, start, time.Minute)
		m.runFor(5 * time.Second)
		singleShortfall := m.sumForecastShortfall()
		require.InEpsilon(t, 10, singleShortfall.KWh(), 0.05, "shortfall of the short call alone")
		m.announceCall(longPower, start, 10*time.Minute)
		m.runFor(5 * time.Second)
		expected, actual := singleShortfall+longPower.For(time.Minute), m.sumForecastShortfall()
		require.InEpsilon(t, expected.KWh(), actual.KWh(), 0.05, "total shortfall with longPower %d W", longPower)
	}
}

// Two sites of 2 MW and four of 50 kW each hold a share of 50 kWh. The short call needs 67 kWh, mostly from those two.
func TestReleaseServesAShortCallBesideALongerOne(t *testing.T) {
	const shortPower, longPower, duration = 4 * units.Megawatt, 20 * units.Kilowatt, time.Minute
	m := newSeededModel(modelFleet{})
	var definitions []fleet.SiteDefinition
	for index, power := range []units.Watts{2000, 50, 50, 2000, 50, 50} {
		definition := fleet.SiteDefinition{
			ID: fmt.Sprint("site-", index), Region: fmt.Sprint("region-", index/3),
			Capacity: testCapacity, RatedPower: power * units.Kilowatt,
		}
		definitions = append(definitions, definition)
		m.sites = append(m.sites, modelSite{SiteDefinition: definition, chargeWh: 60_000})
	}
	m.submitChange(fleet.Change{AddSites: definitions})
	m.runFor(5 * time.Second)
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(300 * units.KilowattHour)})
	m.setFreeEnergy(0)
	start := m.getTime().Wall.Add(10 * time.Second)
	m.announceCall(shortPower, start, duration)
	m.announceCall(longPower, start, time.Hour)
	m.runUntil(start, func() {})
	expected, actual := (shortPower + longPower).For(duration), m.runUntil(start.Add(duration), func() {})
	require.InEpsilon(t, expected.KWh(), actual.KWh(), 0.02, "delivered energy")
}
