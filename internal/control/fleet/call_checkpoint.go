package fleet

import (
	"time"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// Register is the net discharge that a battery's meter has counted in one of its epochs.
type Register struct {
	Epoch       uint64
	WattSeconds int64
}

// CallSet identifies a set of active calls.
type CallSet struct {
	LastID CallID
	Count  int
}

// GetActiveSet returns the zero value if no call is active.
func (l CallLog) GetActiveSet() CallSet {
	if call := l.GetActive(); call != nil {
		return CallSet{LastID: call.ID, Count: len(l.ListActive())}
	}
	return CallSet{}
}

// CallCheckpoint lets a new leader compare the power samples of the active calls with the batteries' registers, also
// for the time without a leader (D5). It is zero without an active call. Once the set of active calls has changed, it
// keeps only Registers and ReadAt, which still hold the statements of silent sites.
type CallCheckpoint struct {
	Calls     CallSet
	Registers SiteValues[Register]
	// ReadAt is the time of Registers, without accepted steps. It needs State.CorrectsCallPeriods.
	ReadAt UnixMilli `json:",omitempty"`
	// Samples covers the time since Registers were read.
	Samples CallSamples
	// OpenImport is the fleet's net import in the samples, in watt-seconds, that later registers may refute. That part of a
	// correction has not reached the calls.
	OpenImport int64 `json:",omitempty"`
}

// SavesCallImport reports whether a command may have CallOpenImport and CallRefutedDiversion.
func (s *State) SavesCallImport() bool { return s.hasVersion7() }

// ComputeCallImport returns the watt-seconds of net import for which the power sample of command stands.
func (l CallLog) ComputeCallImport(command *Command) int64 {
	if gap, isObserved := l.GetActive().GetSampleGap(command.Time); isObserved {
		return convertToWattSeconds(max(-command.SumRegionPower(), 0), gap)
	}
	return 0
}

// CallSamples sums the power samples of a period, in watt-seconds.
type CallSamples struct {
	Duration time.Duration
	// Sampled is the fleet's energy, of which silent sites charged SilentCharged. The calls lacked Shortfall, and Surplus
	// was beyond them.
	Sampled, SilentCharged, Shortfall, Surplus int64
}

// AddPower counts the fleet's power for duration, in which the calls asked for calledPower.
func (s *CallSamples) AddPower(power, calledPower units.Watts, duration time.Duration) {
	s.Duration += duration
	s.Sampled += convertToWattSeconds(power, duration)
	s.Shortfall += convertToWattSeconds(max(calledPower-max(power, 0), 0), duration)
	s.Surplus += convertToWattSeconds(max(power-calledPower, 0), duration)
}

// AddCommand counts the power sample of command as the active calls will, and must precede that.
func (s *CallSamples) AddCommand(command *Command, active CallLog) {
	gap, isObserved := active.GetActive().GetSampleGap(command.Time)
	var power units.Watts
	if isObserved {
		power = command.SumRegionPower()
	}
	s.AddPower(power, active.GetActivePower(), gap)
	s.SilentCharged += convertToWattSeconds(command.SilentCharging, gap)
	s.Sampled, s.Shortfall = s.Sampled+command.CallCorrection, max(s.Shortfall-command.CallCorrection, 0)
}

// GetSampleGap returns the time from the call's newest sample to one at now, and whether that sample stands for it.
func (c *Call) GetSampleGap(now UnixMilli) (gap time.Duration, isObserved bool) {
	gap = max(now-max(c.Run.SampledUntil, c.Start), 0).GetOffset()
	return gap, gap <= maxCallSampleGap
}

// ComputeUnclaimedEnergy returns the watt-seconds of the first sample after an outage that neither the active calls nor
// a trade will count. Settlement gives that energy to the calls. It must precede the application of command.
func (s *State) ComputeUnclaimedEnergy(command *Command) int64 {
	gap, isObserved := s.Calls.GetActive().GetSampleGap(command.Time)
	if !isObserved || gap <= maxPowerSampleGap {
		return 0
	}
	power := command.SumRegionPower()
	for _, claim := range s.GetPosition(command.Time.Add(-gap)).Claims {
		if claim.Start < command.Time {
			power -= max(claim.Power, 0)
		}
	}
	return convertToWattSeconds(max(power, 0), gap)
}

// GetSampledShortfall returns the watt-seconds that the call's run lacks up to its newest sample.
func (c *Call) GetSampledShortfall() int64 {
	return max(convertToWattSeconds(c.Power, max(c.Run.SampledUntil-c.Start, 0).GetOffset())-c.Run.WattSeconds, 0)
}

// CreditsUnobservedCallsFirst reports whether a positive Command.CallCorrection goes first to the calls that lack
// energy, as for a time without samples. Calls that started at different times lack different amounts.
func (s *State) CreditsUnobservedCallsFirst() bool { return s.hasVersion7() }

// PeriodCorrection is one call's Command.CallCorrection and Command.CallRefutedDiversion for the time before the set
// of active calls last changed.
type PeriodCorrection struct {
	ID               CallID
	WattSeconds      int64
	RefutedDiversion units.WattHours
}

// CorrectsCallPeriods reports whether a command may have PeriodCorrections, and a checkpoint has ReadAt.
func (s *State) CorrectsCallPeriods() bool { return s.hasVersion7() }

// findPeriodCorrection returns the zero value if the command has none for the call with the given ID.
func (c *Command) findPeriodCorrection(id CallID) PeriodCorrection {
	for _, correction := range c.PeriodCorrections {
		if correction.ID == id {
			return correction
		}
	}
	return PeriodCorrection{}
}

// divideCallCorrection returns the watt-seconds of Command.CallCorrection for each call of active.
func (t *transaction) divideCallCorrection(active CallLog, calledPower units.Watts) []int64 {
	corrections, remainder := make([]int64, len(active)), t.command.CallCorrection
	if remainder > 0 && t.CreditsUnobservedCallsFirst() {
		var total int64
		for index := range active {
			corrections[index] = active[index].GetSampledShortfall()
			total += corrections[index]
		}
		fraction := min(float64(remainder)/float64(max(total, 1)), 1)
		for index := range corrections {
			corrections[index] = int64(float64(corrections[index]) * fraction)
			remainder -= corrections[index]
		}
	}
	for index := range active {
		corrections[index] += int64(float64(remainder) * (float64(active[index].Power) / float64(calledPower)))
	}
	return corrections
}

func convertToWattSeconds(power units.Watts, duration time.Duration) int64 {
	return int64(float64(power) * duration.Seconds())
}

// GetTimeWithoutSteps returns the command's calendar time without the accepted steps.
func (c *Command) GetTimeWithoutSteps() UnixMilli { return c.Time.Add(-c.ClockSteps.Accepted) }

// SumRegionPower returns the fleet's power according to the command's sample.
func (c *Command) SumRegionPower() units.Watts {
	return scopetree.ByRegion(c.RegionPower).Sum(scopetree.Fleet)
}

// updateCallCheckpoint must precede recordCallPower.
func (t *transaction) updateCallCheckpoint() {
	switch checkpoint, calls := &t.CallCheckpoint, t.Calls.GetActiveSet(); {
	case calls.Count > 0 && len(t.command.CallRegisters) > 0:
		*checkpoint = CallCheckpoint{
			Calls:      calls,
			Registers:  t.command.CallRegisters,
			OpenImport: t.command.CallOpenImport,
		}
		if t.CorrectsCallPeriods() {
			checkpoint.ReadAt = t.command.GetTimeWithoutSteps()
		}
	case calls.Count == 0 || calls != checkpoint.Calls && checkpoint.ReadAt == 0:
		*checkpoint = CallCheckpoint{}
	case calls != checkpoint.Calls:
		*checkpoint = CallCheckpoint{Registers: checkpoint.Registers, ReadAt: checkpoint.ReadAt}
	case len(t.command.RegionPower) > 0:
		checkpoint.Samples.AddCommand(t.command, t.Calls.ListActive())
		if t.SavesCallImport() {
			checkpoint.OpenImport += t.Calls.ComputeCallImport(t.command)
		}
	}
}
