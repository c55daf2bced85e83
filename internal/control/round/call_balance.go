package round

import (
	"math"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// callBalance finds the part of the registers' difference from the power samples that belongs to one set of active
// calls. All energies are in watt-seconds.
type callBalance struct {
	samples fleet.CallSamples
	// corrected is the sum of the proposed corrections.
	corrected float64
	// served is what the samples have given the calls. They count a net import as zero, so the corrections take no
	// more. ignoredImport is what they have left out for that, as long as the registers show it.
	served, ignoredImport float64
	// maxRefuted is the most that the registers have lacked of the samples, and tradeLoss the part of it that the trades
	// beside the calls have lost.
	maxRefuted, tradeLoss float64
	// maxDrift is the most that a slow calendar can have hidden of the samples in which no trade ran beside the calls.
	// The calls get that much beyond their shortfall, because a later comparison would not know it.
	maxDrift float64
	imports  callImport
}

func (b *callBalance) addSample(power, calledPower units.Watts, duration time.Duration, now units.Instant) {
	b.samples.AddPower(power, calledPower, duration)
	b.served += float64(min(max(power, 0), calledPower)) * duration.Seconds()
	drift := float64(calledPower) * lease.BoundDrift(duration).Seconds()
	if float64(power-calledPower)*duration.Seconds() <= drift {
		b.maxDrift += drift
	}
	b.imports.addPower(power, calledPower, duration, now)
}

// settleExcess returns the correction that is due if the registers have excess beyond the samples, apart from a refuted
// import. active holds the calls that are active now.
func (b *callBalance) settleExcess(excess float64, calledPower units.Watts, active fleet.CallLog) (wattSeconds int64) {
	// The calls have the first claim on the fleet's energy: they are the first to gain and the last to lose.
	// What a trade delivers after a loss makes up for none of it.
	b.tradeLoss = min(b.tradeLoss+max(-excess-b.maxRefuted, 0), float64(b.samples.Surplus))
	b.maxRefuted = max(b.maxRefuted, -excess)
	sampleError := min(max(excess, 0), float64(b.samples.Shortfall)+b.maxDrift) + min(excess+b.tradeLoss, 0)
	b.ignoredImport = max(min(b.ignoredImport, -sampleError), -sampleError-b.served, 0)
	correction := sampleError + b.ignoredImport - b.corrected
	// The margin covers a small error, such as that of the registers' resolution or of the sites' clocks.
	if math.Abs(correction) < float64(calledPower)*fleet.CallEnergyMargin.Seconds() &&
		!endsCatchUp(active, correction) {
		return 0
	}
	b.corrected += correction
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
