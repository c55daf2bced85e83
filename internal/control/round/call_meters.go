package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// callMeters compares the power samples of the active standby calls with the batteries' registers. A sample counts a
// silent site at its statement and a slow one at an old status, and only the registers show what it really delivered.
// All energies are in watt-seconds since startedAt.
type callMeters struct {
	calls             fleet.CallSet
	calledPowers      []calledPower
	startedAt, readAt units.Instant
	// sampledUntil is the calendar time of the newest sample, without accepted steps. The calls weigh their samples by it,
	// so a comparison by the monotonic clock would miss the difference between the rates of both clocks.
	sampledUntil fleet.UnixMilli
	sites        []siteEnergy
	// The Shortfall and Surplus of its samples include those of inherited.
	callBalance
	// periods holds the earlier sets of active calls that silent sites may yet change, the oldest first.
	periods []callPeriod
	// inherited is the checkpoint of an earlier leader, until this one saves its own at checkpointAt.
	// inheritedExcess is the newest result of measureInheritedExcess.
	inherited       fleet.CallCheckpoint
	inheritedExcess float64
	checkpointAt    units.Instant
	// inheritedTime is the time before startedAt for which the sites with isInherited count.
	inheritedTime time.Duration
	// checkpointError is the energy from before the calls that a new leader would count as theirs, because the checkpoint
	// holds the statements of sites that have returned since.
	checkpointError float64
	// gap is the time before the first sample. Silent sites have stated to charge gapCharge in it, and that sample has
	// unclaimed beyond all claims.
	gap                  time.Duration
	gapCharge, unclaimed float64
	// unconfirmedCharge sums siteEnergy.assumedCharge.
	unconfirmedCharge float64
	doubt             callDoubt
	// outage is zero if the leader has inherited a checkpoint.
	outage callOutage
}

// callDoubt is what the leader knows of the error of the active calls' delivered energy.
type callDoubt struct {
	// estimatedTime is an outage that counts as observed, although only the first sample after it stands for it.
	// meteredTime is the part of the newest outage whose energy the registers have shown.
	estimatedTime, meteredTime time.Duration
	// assumedCharge is what silent sites have taken from the calls according to their statements, unless they have stopped.
	assumedCharge units.WattHours
}

// siteEnergy is the energy of one battery. If hasOffset, it is the register of epoch less offset.
type siteEnergy struct {
	energy, offset float64
	epoch          uint64
	hasOffset      bool
	// isOffsetStated is set if the site was silent at the start, so that offset rests on its statement.
	isOffsetStated bool
	// isInherited is set if energy counts from the start of the calls, which precedes this leader's term.
	isInherited bool
	// assumedCharge is the charge that energy includes for the time since the site's newest status.
	assumedCharge float64
}

// limitEnergy returns the part of energy, which a new register shows, that lies within the duration for which s counts.
func (s *siteEnergy) limitEnergy(energy float64, ratedPower units.Watts, duration time.Duration) float64 {
	if s.isOffsetStated {
		// A site that leaves its statement stops, so the end of its silence lacks that energy first.
		return min(max(energy, min(s.energy, 0)), max(s.energy, 0))
	}
	// A false register moves the sum by no more than the site could (R5).
	limit := float64(ratedPower) * duration.Seconds()
	return min(max(energy, -limit), limit)
}

// correctCallEnergy sets the corrections and the CallRegisters of those commands that hold a power sample.
// It removes a sample that precedes the start of an overdue call.
func (l *leader) correctCallEnergy(view *View, commands []*fleet.Command) {
	for _, command := range commands {
		l.returnedParts.addRenewals(view, command)
	}
	meters, active := &l.callMeters, l.State.Calls.ListActive()
	if len(active) == 0 || !l.State.CorrectsCallEnergy() {
		*meters = callMeters{}
		return
	}
	for _, command := range commands {
		switch calls := active.GetActiveSet(); {
		case len(command.RegionPower) == 0:
		case startsCallAfterOutage(l.State.Calls, command):
			// The next sample stands for the outage, so that one comparison covers all calls that ran in it.
			command.RegionPower, command.GroupPower = nil, nil
		case meters.calls != calls:
			var next callMeters
			isFirst := meters.calls.Count == 0
			if !isFirst && l.State.CorrectsCallPeriods() {
				next = meters.endPeriod(view, command)
			}
			*meters = next
			meters.calls, meters.calledPowers = calls, listCalledPowers(active)
			meters.startedAt, meters.readAt, meters.sampledUntil = view.Now, view.Now, command.GetTimeWithoutSteps()
			meters.samples.Shortfall = sumSampledShortfall(l.State)
			meters.readRegisters(view)
			meters.recordGap(active.GetActive(), command.Time)
			if l.State.CallCheckpoint.Calls == calls {
				meters.inheritCheckpoint(view, command)
			} else {
				meters.recordOutage(view, command.Time)
			}
			if isFirst {
				meters.continueSilentSites(view, command)
			}
		default:
			meters.addCommand(command, active.GetActivePower(), view.Now)
			// A call's last sample is too low, because some sites have already reported its end.
			endsCall := slices.ContainsFunc(active, func(call fleet.Call) bool { return call.End <= command.Time })
			// An order waits for a dispatch command, so that carries no checkpoint.
			isCheckpointDue := meters.needsCheckpoint(view) && command.Kind != fleet.KindDispatch &&
				l.State.SavesCallRegisters()
			if endsCall || isCheckpointDue || view.Now.Sub(meters.readAt) >= fleet.PowerSampleInterval {
				command.CallCorrection = meters.takeCorrection(view, active.GetActivePower())
				command.PeriodCorrections = meters.takePeriodCorrections(view)
			}
			if isCheckpointDue {
				command.CallRegisters = meters.takeCheckpoint()
			}
			if l.State.SavesCallImport() {
				command.CallRefutedDiversion = meters.imports.takeRefutedDiversion()
				if isCheckpointDue {
					command.CallOpenImport = int64(meters.imports.open)
				}
			}
		}
	}
}

// addCommand counts the power sample of command.
func (m *callMeters) addCommand(command *fleet.Command, calledPower units.Watts, now units.Instant) {
	duration := max(command.GetTimeWithoutSteps()-m.sampledUntil, 0).GetOffset()
	m.addSample(command.SumRegionPower(), calledPower, duration, now)
	m.sampledUntil = m.sampledUntil.Add(duration)
}

// sumSampledShortfall returns what the active calls have lacked so far, which a later excess of the fleet makes up.
func sumSampledShortfall(state *fleet.State) (wattSeconds int64) {
	if !state.CreditsUnobservedCallsFirst() {
		return 0 // A correction would also go to the calls that lack nothing.
	}
	for _, call := range state.Calls.ListActive() {
		wattSeconds += call.GetSampledShortfall()
	}
	return wattSeconds
}

// recordGap notes the time for which the first sample, at now, stands.
func (m *callMeters) recordGap(call *fleet.Call, now fleet.UnixMilli) {
	gap, isObserved := call.GetSampleGap(now)
	if m.gap = gap; isObserved && gap > fleet.MaxCallSampleError {
		m.doubt.estimatedTime = gap
	}
}

// takeCorrection reads the registers, and returns the correction that is due.
func (m *callMeters) takeCorrection(view *View, calledPower units.Watts) (wattSeconds int64) {
	excess := m.imports.subtractRefuted(m.measureExcess(view)) + m.outage.estimateEnergy(view.leader.returnedParts)
	m.imports.limitOpen(m.unconfirmedCharge, view.Now)
	return m.settleExcess(excess, calledPower, view.State.Calls.ListActive())
}

// measureExcess reads the registers, and returns their energy beyond the samples.
func (m *callMeters) measureExcess(view *View) float64 {
	excess := m.readRegisters(view) - float64(m.samples.Sampled)
	if len(m.inherited.Registers) > 0 {
		m.inheritedExcess = m.measureInheritedExcess(view)
	}
	return excess + m.inheritedExcess
}

func (m *callMeters) getCountedTime(site *siteEnergy, now units.Instant) time.Duration {
	if site.isInherited {
		return now.Sub(m.startedAt) + m.inheritedTime
	}
	return now.Sub(m.startedAt)
}

// readRegisters returns the fleet's energy. A site without a usable register is counted at its statement.
func (m *callMeters) readRegisters(view *View) (total float64) {
	m.sites = append(m.sites, make([]siteEnergy, len(view.Records)-len(m.sites))...)
	var assumedCharge float64
	m.unconfirmedCharge = 0
	for index := range units.SiteIndex(len(m.sites)) {
		site, record := &m.sites[index], &view.Records[index]
		// A dismissal ends a statement only from its own time on, which the record lacks.
		isValid := record.Meter.IsValid && !view.isRecordOutdated(index) && record.Closure != contact.ClosureRevoked
		previous := site.energy
		isUsable := isValid && m.startedAt.Sub(record.SampledAt) < contact.EvidenceTimeout
		if isUsable && site.hasOffset && site.epoch == record.Meter.Epoch {
			energy, ratedPower := record.GetStatedWattSeconds(view.Now)-site.offset, view.State.Sites[index].RatedPower
			site.energy = site.limitEnergy(energy, ratedPower, m.getCountedTime(site, view.Now))
			if site.isOffsetStated {
				difference := energy - site.energy // It precedes startedAt.
				site.offset, site.isOffsetStated = site.offset+difference, false
				m.checkpointError += difference
				m.settlePeriods(index, ratedPower, difference)
			}
		} else {
			site.energy += float64(view.GetStatedPower(index, 0).Expected) * view.Now.Sub(m.readAt).Seconds()
			if isUsable || isValid && !site.hasOffset {
				site.offset = record.GetStatedWattSeconds(view.Now) - site.energy
				site.epoch, site.hasOffset, site.isOffsetStated = record.Meter.Epoch, true, !isUsable
			}
		}
		if record.ReceivedAt > m.readAt {
			site.assumedCharge = 0
		} else {
			site.assumedCharge += max(previous-site.energy, 0)
		}
		if !record.IsReachable(view.Now) {
			assumedCharge += site.assumedCharge
		}
		total, m.unconfirmedCharge = total+site.energy, m.unconfirmedCharge+site.assumedCharge
	}
	m.readAt, m.doubt.assumedCharge = view.Now, units.WattHours(assumedCharge/time.Hour.Seconds())
	return total
}
