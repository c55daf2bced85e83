package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

// callImport follows the fleet's net import in the power samples of the active calls, in watt-seconds. Where the registers
// refute an import, only the part above 0 W has reached the calls. They do not show when a sample was too low, so each
// rise of their excess goes to the import first.
type callImport struct {
	// open is the import that the registers may yet refute, and refuted what they have.
	open, refuted float64
	maxExcess     float64
	// openShortfall and refutedShortfall are what the calls have lacked during those two parts.
	openShortfall, refutedShortfall float64
	// seenAt is the time of the newest sample with an import.
	seenAt units.Instant
}

func (i *callImport) addPower(power, calledPower units.Watts, duration time.Duration, now units.Instant) {
	if power < 0 {
		i.open, i.seenAt = i.open-float64(power)*duration.Seconds(), now
		i.openShortfall += float64(calledPower) * duration.Seconds()
	}
}

// subtractRefuted returns excess, the registers' energy beyond the samples, without the refuted import.
func (i *callImport) subtractRefuted(excess float64) float64 {
	refuted := min(max(excess-i.maxExcess, 0), i.open)
	i.refuted, i.maxExcess = i.refuted+refuted, max(i.maxExcess, excess)
	i.refutedShortfall += i.removeOpen(refuted)
	return excess - min(i.refuted, max(excess, 0))
}

// limitOpen drops the import that the registers have confirmed. unconfirmedCharge is what sites without a newer status
// have stated to charge.
func (i *callImport) limitOpen(unconfirmedCharge float64, now units.Instant) {
	if now.Sub(i.seenAt) >= contact.EvidenceTimeout {
		i.removeOpen(max(i.open-unconfirmedCharge, 0))
	}
}

// removeOpen subtracts energy from open, and returns its part of openShortfall.
func (i *callImport) removeOpen(energy float64) (shortfall float64) {
	shortfall = i.openShortfall * energy / max(i.open, 1)
	i.open, i.openShortfall = i.open-energy, i.openShortfall-shortfall
	return shortfall
}

// takeRefutedDiversion returns the next fleet.Command.CallRefutedDiversion.
func (i *callImport) takeRefutedDiversion() units.WattHours {
	energy := units.WattHours(i.refutedShortfall / time.Hour.Seconds())
	i.refutedShortfall -= float64(energy) * time.Hour.Seconds()
	return energy
}
