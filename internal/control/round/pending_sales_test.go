package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func (m *energyModel) limitImport(region string, power units.Watts) {
	limit := lease.MeterLimit{IsSet: true, Power: power}
	terms := &commercial.TermsUpdate{Region: region, Import: &limit}
	m.submitChange(fleet.Change{Economics: &commercial.Update{SetTerms: terms}})
	for index := range m.sites {
		if site := &m.sites[index]; site.Region == region {
			site.importLimit = limit
		}
	}
	m.runFor(3 * time.Second)
}

// The commitment takes the charge of the fast sites until it is complete, whatever part the slow sites lack.
func TestOfferIsDeliveredWhileUnequalSitesChargeForTheCommitment(t *testing.T) {
	const saleDuration = 5 * time.Minute
	call := fleet.CallRequest{Power: 600 * units.Kilowatt, Duration: 20 * time.Minute}
	for name, prepare := range map[string]func(*energyModel) (chargingStart time.Time){
		"raised commitment": func(m *energyModel) time.Time {
			m.updateSettings(fleet.SettingsUpdate{Commitment: new(500 * units.KilowattHour)})
			return m.getTime().Wall
		},
		"completed call": func(m *energyModel) time.Time {
			m.placeCall(call)
			m.runFor(call.Duration + 5*time.Second)
			return m.getTime().Wall
		},
		"active call": func(m *energyModel) time.Time { return m.placeCall(call).End.Time() },
		"announced call": func(m *energyModel) time.Time {
			announced := call
			announced.Start = fleet.UnixMilli(m.getTime().Wall.Add(10 * time.Second).UnixMilli())
			m.placeCall(announced)
			return announced.Start.Add(call.Duration).Time()
		},
	} {
		t.Run(name, func(t *testing.T) {
			saleCount := 0
			for _, delay := range []time.Duration{15 * time.Minute, 22 * time.Minute} {
				m := newTightModel(0)
				m.limitImport("region-1", 20*units.Kilowatt)
				start := fleet.UnixMilli(prepare(m).Add(delay).UnixMilli())
				m.runFor(3 * time.Second)
				_, block := m.readCapability().ComputeOffers(capability.Window{
					Scope: dispatch.FleetRegion, Start: start, End: start.Add(saleDuration), Step: saleDuration,
				})
				power := block.Up.Power * 9 / 10
				if power < units.Kilowatt {
					continue
				}
				saleCount++
				m.submitChange(newBlockSale("a", start.Time(), saleDuration, power))
				m.runUntil(start.Time(), func() {})
				sold := m.runUntil(start.Add(saleDuration).Time(), func() {})
				require.InEpsilon(t, power.For(saleDuration).KWh(), sold.KWh(), 0.02, "sale after %v", delay)
			}
			require.Positive(t, saleCount)
		})
	}
}
