package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// returnedParts holds, by site, how a site followed its offline part when this leader first renewed its lease. Nothing
// shows when a site has left its part in an outage, so it counts for the whole outage at that fraction (F1).
type returnedParts []returnedPart

type returnedPart struct {
	isRenewed bool
	// fraction is the part of its offline power that the site delivered.
	fraction float64
}

// addRenewals must precede the application of command, whose envelopes replace the offline parts.
func (p *returnedParts) addRenewals(view *View, command *fleet.Command) {
	if view.State.Offline.SiteCount == 0 {
		return
	}
	*p = append(*p, make(returnedParts, len(view.Records)-len(*p))...)
	for index := range command.Renewals.ListSites() {
		if part := &(*p)[index]; !part.isRenewed {
			part.isRenewed = true
			if power := view.getSavedOfflineSetpoints(index, command.Time.GetOffset()).Initial; power > 0 {
				part.fraction = min(max(float64(view.GetStatedPower(index, 0).Expected)/float64(power), 0), 1)
			}
		}
	}
}

// callOutage is an outage that neither a sample nor a checkpoint covers. Its energies are in watt-seconds.
type callOutage struct {
	// partEnergies holds, by site, the energy of its offline part in the outage.
	partEnergies []float64
	// calledEnergy is that of the calls for which the first sample does not stand, and sampledEnergy that of the others.
	calledEnergy, sampledEnergy float64
}

// startsCallAfterOutage reports whether command activates a call beside one for whose gap its sample cannot stand.
// A command with a request needs its sample, because an order that it closes records that power.
func startsCallAfterOutage(calls fleet.CallLog, command *fleet.Command) bool {
	isDue := func(call fleet.Call) bool { return call.State == fleet.CallScheduled && call.Start <= command.Time }
	return command.Kind == fleet.KindDispatch && len(command.Requests) == 0 &&
		slices.ContainsFunc(calls.ListOpen(), isDue) && hasUnobservedGap(calls.ListActive(), command.Time)
}

// hasUnobservedGap reports whether a sample at now cannot stand for the gap of one of active.
func hasUnobservedGap(active fleet.CallLog, now fleet.UnixMilli) bool {
	return slices.ContainsFunc(active, func(call fleet.Call) bool {
		_, isObserved := call.GetSampleGap(now)
		return !isObserved
	})
}

// recordOutage notes the time before the first sample, at now, unless that sample stands for it in every active call.
func (m *callMeters) recordOutage(view *View, now fleet.UnixMilli) {
	var outage callOutage
	var duration time.Duration
	for _, call := range view.State.Calls.ListActive() {
		gap, isObserved := call.GetSampleGap(now)
		if energy := float64(call.GetPower()) * gap.Seconds(); isObserved {
			outage.sampledEnergy += energy
		} else {
			outage.calledEnergy, duration = outage.calledEnergy+energy, max(duration, gap)
		}
	}
	if duration == 0 || view.State.Offline.SiteCount == 0 {
		return
	}
	m.samples.Shortfall += int64(outage.calledEnergy)
	m.outage = outage
	m.outage.partEnergies = make([]float64, len(m.sites))
	for index := range units.SiteIndex(len(m.sites)) {
		setpoints := view.getSavedOfflineSetpoints(index, now.Add(-duration).GetOffset())
		m.outage.partEnergies[index] = float64(sumMagnitude(&setpoints, 0, duration)) * time.Hour.Seconds()
	}
}

// estimateEnergy returns what the calls got in the outage from the sites that have returned. It never falls, because
// the calls would make up the difference with power.
func (o *callOutage) estimateEnergy(returned returnedParts) (energy float64) {
	for index := range min(len(o.partEnergies), len(returned)) {
		energy += o.partEnergies[index] * returned[index].fraction
	}
	return min(max(energy-o.sampledEnergy, 0), o.calledEnergy)
}
