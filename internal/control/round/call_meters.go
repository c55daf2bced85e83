package round

import (
	"math"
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
	calls                        fleet.CallSet
	startedAt, sampledAt, readAt units.Instant
	sites                        []siteEnergy
	// The Shortfall and Surplus of samples include those of inherited.
	samples fleet.CallSamples
	// corrected is the sum of the proposed corrections.
	corrected float64
	// served is what the samples have given the calls. They count a net import as zero, so the corrections take no
	// more. ignoredImport is what they have left out for that, as long as the registers show it.
	served, ignoredImport float64
	// maxRefuted is the most that the registers have lacked of the samples, and tradeLoss the part of it that the trades
	// beside the calls have lost.
	maxRefuted, tradeLoss float64
	imports               callImport
	// inherited is the checkpoint of an earlier leader, until this one saves its own at checkpointAt.
	// inheritedExcess is the newest result of measureInheritedExcess.
	inherited       fleet.CallCheckpoint
	inheritedExcess float64
	checkpointAt    units.Instant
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
	// assumedCharge is the charge that energy includes for the time since the site's newest status.
	assumedCharge float64
}

// correctCallEnergy sets the CallCorrection and CallRegisters of those commands that hold a power sample.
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
			*meters = callMeters{
				calls:     calls,
				startedAt: view.Now,
				sampledAt: view.Now,
				readAt:    view.Now,
				imports: callImport{
					open:          meters.imports.open,
					openShortfall: meters.imports.openShortfall,
					seenAt:        view.Now,
				},
			}
			meters.samples.Shortfall = sumSampledShortfall(l.State)
			meters.readRegisters(view)
			meters.recordGap(active.GetActive(), command.Time)
			if l.State.CallCheckpoint.Calls == calls {
				meters.inheritCheckpoint(view, command)
			} else {
				meters.recordOutage(view, command.Time)
			}
		default:
			power, duration := command.SumRegionPower(), view.Now.Sub(meters.sampledAt)
			meters.samples.AddPower(power, active.GetActivePower(), duration)
			meters.served += float64(min(max(power, 0), active.GetActivePower())) * duration.Seconds()
			meters.imports.addPower(power, active.GetActivePower(), duration, view.Now)
			meters.sampledAt = view.Now
			// A call's last sample is too low, because some sites have already reported its end.
			endsCall := slices.ContainsFunc(active, func(call fleet.Call) bool { return call.End <= command.Time })
			// An order waits for a dispatch command, so that carries no checkpoint.
			isCheckpointDue := meters.needsCheckpoint(view) && command.Kind != fleet.KindDispatch &&
				l.State.SavesCallRegisters()
			if endsCall || isCheckpointDue || view.Now.Sub(meters.readAt) >= fleet.PowerSampleInterval {
				command.CallCorrection = meters.takeCorrection(view, active.GetActivePower())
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
	excess := m.readRegisters(view) - float64(m.samples.Sampled)
	if len(m.inherited.Registers) > 0 {
		m.inheritedExcess = m.measureInheritedExcess(view)
	}
	excess = m.imports.subtractRefuted(excess+m.inheritedExcess) + m.outage.estimateEnergy(view.leader.returnedParts)
	m.imports.limitOpen(m.unconfirmedCharge, view.Now)
	// The calls have the first claim on the fleet's energy: they are the first to gain and the last to lose.
	// What a trade delivers after a loss makes up for none of it.
	m.tradeLoss = min(m.tradeLoss+max(-excess-m.maxRefuted, 0), float64(m.samples.Surplus))
	m.maxRefuted = max(m.maxRefuted, -excess)
	sampleError := min(max(excess, 0), float64(m.samples.Shortfall)) + min(excess+m.tradeLoss, 0)
	m.ignoredImport = max(min(m.ignoredImport, -sampleError), -sampleError-m.served, 0)
	correction := sampleError + m.ignoredImport - m.corrected
	// The margin covers a small error, such as that of the registers' resolution or of the sites' clocks.
	if math.Abs(correction) < float64(calledPower)*fleet.CallEnergyMargin.Seconds() &&
		!endsCatchUp(view.State.Calls.ListActive(), correction) {
		return 0
	}
	m.corrected += correction
	return int64(correction)
}

// endsCatchUp reports whether calls catch up for at most correction watt-seconds.
func endsCatchUp(calls fleet.CallLog, correction float64) bool {
	var diverted units.WattHours
	for _, call := range calls {
		diverted += call.Diverted
	}
	return diverted > 0 && correction >= float64(diverted)*time.Hour.Seconds()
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
			register := record.GetStatedWattSeconds(view.Now)
			if site.isOffsetStated {
				// A site that leaves its statement stops, so the end of its silence lacks that energy first. The rest
				// of the difference precedes the calls.
				offset := register - min(max(register-site.offset, min(site.energy, 0)), max(site.energy, 0))
				m.checkpointError += offset - site.offset
				site.offset, site.isOffsetStated = offset, false
			}
			// A false register moves the sum by no more than the site could (R5).
			limit := float64(view.State.Sites[index].RatedPower) * view.Now.Sub(m.startedAt).Seconds()
			site.energy = min(max(register-site.offset, -limit), limit)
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
