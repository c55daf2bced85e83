package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Two of 20 sites have no free charge, and answer a probe after the others, which already rule out a split. The call and
// the sale together need the power of those two, which they have only after a release.
func TestCallBesideASaleAlsoReleasesTheSitesThatAnswerLast(t *testing.T) {
	const siteCount, slowSiteCount, ratedPower = 20, 2, units.Megawatt
	var power, target units.Watts
	_, err := runScript(Profile{MaxChargeTime: time.Hour}, 1, nil, func(s *simulation) {
		s.regionCount = 1
		var definitions []fleet.SiteDefinition
		for index := range siteCount {
			h := s.drawSiteHost()
			h.definition.Capacity, h.definition.RatedPower = units.MegawattHour, ratedPower
			h.definition.MakerMinimum, h.definition.ClientReserve = 0, 0
			h.latency, h.hasFixedLatency = time.Millisecond, true
			if index < slowSiteCount {
				h.latency = 60 * time.Millisecond
			}
			s.startSite(h, siteconfig.Battery{InitialCharge: h.definition.Capacity * 9 / 10, Efficiency: 1})
			definitions = append(definitions, h.definition)
		}
		s.submitChange(fleet.Change{AddSites: definitions})
		s.runFor(10 * time.Second)
		s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Commitment: new(siteCount * ratedPower.For(10*time.Minute)), SplitFleetPercent: new(15.0),
		}})
		s.runFor(20 * time.Second)
		control := s.findLeader().control
		for _, h := range s.sites[:slowSiteCount] {
			restLevel := control.Contacts.Records[h.index].Status.RestLevel
			h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: restLevel})
		}
		s.runFor(10 * time.Second)

		start := fleet.UnixMilli(control.GetPresentView().Time.UnixMilli()).Add(5 * time.Second)
		call := &fleet.CallRequest{Power: 10 * ratedPower, Start: start, Duration: 5 * time.Minute}
		sale := fleet.ScheduleInterval{Start: start, End: start.Add(call.Duration), Power: 84 * ratedPower / 10}
		s.submitChange(fleet.Change{PlaceCall: call})
		s.runFor(time.Second)
		s.submitChange(fleet.Change{SetSchedule: &fleet.ScheduleRequest{Intervals: []fleet.ScheduleInterval{sale}}})
		s.runFor(time.Minute)
		require.Nil(t, s.requests[len(s.requests)-1].result.Refusal)
		target = call.Power + sale.Power
		for _, h := range s.sites {
			power += h.battery.ComputeState().Power
		}
	})
	require.NoError(t, err)
	require.InEpsilon(t, target.KW(), power.KW(), 0.01, "power of the call and the sale")
}
