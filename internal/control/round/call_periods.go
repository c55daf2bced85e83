package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// callPeriod is a past time with one set of active calls. Its sites that were silent at its end can still refute their
// statements, and that energy belongs to the calls of this set, whichever have started since.
type callPeriod struct {
	callBalance
	calls    []calledPower
	duration time.Duration
	// excess is the registers' energy beyond the samples, in watt-seconds.
	excess      float64
	silentSites map[units.SiteIndex]siteEnergy
}

type calledPower struct {
	id    fleet.CallID
	power units.Watts
}

func listCalledPowers(active fleet.CallLog) []calledPower {
	powers := make([]calledPower, len(active))
	for index, call := range active {
		powers[index] = calledPower{call.ID, call.Power}
	}
	return powers
}

func sumCalledPowers(calls []calledPower) (power units.Watts) {
	for _, call := range calls {
		power += call.power
	}
	return power
}

// endPeriod ends the comparison with the sample of command, and returns the meters for the next set of active calls.
func (m *callMeters) endPeriod(view *View, command *fleet.Command) callMeters {
	m.addCommand(command, sumCalledPowers(m.calledPowers), view.Now)
	period := callPeriod{
		calls:       m.calledPowers,
		duration:    view.Now.Sub(m.startedAt) + m.inheritedTime,
		excess:      m.measureExcess(view) + m.outage.estimateEnergy(view.leader.returnedParts),
		callBalance: m.callBalance,
		silentSites: map[units.SiteIndex]siteEnergy{},
	}
	for index := range units.SiteIndex(len(m.sites)) {
		site := m.sites[index]
		m.sites[index] = siteEnergy{}
		isSilent := site.isOffsetStated || view.Now.Sub(view.Records[index].SampledAt) >= contact.EvidenceTimeout
		if !site.hasOffset || !isSilent {
			continue
		}
		m.sites[index] = siteEnergy{
			offset: site.offset + site.energy, epoch: site.epoch, hasOffset: true, isOffsetStated: true,
		}
		if site.energy != 0 || !site.isOffsetStated {
			period.silentSites[index] = site
		}
	}
	return callMeters{sites: m.sites, periods: append(m.periods, period)}
}

// settlePeriods passes difference, by which the register of a site that has returned exceeds its statement, to the
// periods of its silence. The newest comes first, because a site that leaves its statement stops.
func (m *callMeters) settlePeriods(index units.SiteIndex, ratedPower units.Watts, difference float64) {
	for position := range slices.Backward(m.periods) {
		period := &m.periods[position]
		if site, exists := period.silentSites[index]; exists {
			change := site.limitEnergy(site.energy+difference, ratedPower, period.duration) - site.energy
			period.excess, difference = period.excess+change, difference-change
			delete(period.silentSites, index)
		}
	}
}

// takePeriodCorrections returns the corrections that are due for the periods, and removes those that can have no more.
func (m *callMeters) takePeriodCorrections(view *View) (corrections []fleet.PeriodCorrection) {
	active := view.State.Calls.ListActive()
	for position := range m.periods {
		period := &m.periods[position]
		power := sumCalledPowers(period.calls)
		wattSeconds := period.settleExcess(period.imports.subtractRefuted(period.excess), power, active)
		diversion := period.imports.takeRefutedDiversion()
		if wattSeconds == 0 && diversion == 0 {
			continue
		}
		for _, call := range period.calls {
			if active.Find(call.id) == nil {
				continue
			}
			index := slices.IndexFunc(corrections, func(c fleet.PeriodCorrection) bool { return c.ID == call.id })
			if index < 0 {
				index, corrections = len(corrections), append(corrections, fleet.PeriodCorrection{ID: call.id})
			}
			part := float64(call.power) / float64(power)
			corrections[index].WattSeconds += int64(part * float64(wattSeconds))
			corrections[index].RefutedDiversion += units.WattHours(part * float64(diversion))
		}
	}
	m.periods = slices.DeleteFunc(m.periods, func(period callPeriod) bool {
		return len(period.silentSites) == 0 ||
			!slices.ContainsFunc(period.calls, func(call calledPower) bool { return active.Find(call.id) != nil })
	})
	return corrections
}
