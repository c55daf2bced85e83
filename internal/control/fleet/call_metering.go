package fleet

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// CallMetering is the energy that the batteries' meters counted for a closed call.
type CallMetering struct {
	Energy units.WattHours
	// MissingSiteCount is the number of sites whose readings had yet to arrive.
	MissingSiteCount int
	// Uncertainty bounds the error of Energy where readings are missing. It is zero before cluster version 4.
	Uncertainty units.WattHours `json:",omitempty"`
	// At is the time of the newest of Count meterings. Both are zero before the first.
	At    UnixMilli `json:"-"`
	Count int       `json:"-"`
	// LowestSince is GetLoweringTime if that precedes At. It is zero before cluster version 4.
	LowestSince UnixMilli `json:"-"`
}

// GetLoweringTime returns the time of the newest metering that lowered Energy, or else of the first.
func (m *CallMetering) GetLoweringTime() UnixMilli { return cmp.Or(m.LowestSince, m.At) }

// CallMeteringUpdate is the leader's own change. It needs cluster version 3, and has no saved result or audit record.
type CallMeteringUpdate struct {
	ID CallID
	CallMetering
}

func (t *transaction) applyCallMetering(update *CallMeteringUpdate) {
	if call := t.Calls.Find(update.ID); call != nil && !call.IsOpen() {
		previous := call.Metering
		call.Metering = update.CallMetering
		call.Metering.At, call.Metering.Count = t.command.Time, previous.Count+1
		if t.SavesMeteringHistory() && previous.Count > 0 && update.Energy >= previous.Energy {
			call.Metering.LowestSince = previous.GetLoweringTime()
		}
	}
}

// IsMetered reports whether the readings of every site are in Metering.
func (c *Call) IsMetered() bool { return c.Metering.Count > 0 && c.Metering.MissingSiteCount == 0 }

// GetDeliveredEnergy returns the metered energy, or the reported energy before the first metering. A metering that
// lacks readings and states no uncertainty, as in cluster version 3, yields to a higher reported energy.
func (c *Call) GetDeliveredEnergy() units.WattHours {
	if c.IsMetered() || c.Metering.Uncertainty > 0 {
		return c.Metering.Energy
	}
	return max(c.Metering.Energy, c.Run.GetEnergy())
}

// GetUnobservedTime returns the part of the call's run for which no leader saved the fleet's power.
func (c *Call) GetUnobservedTime() time.Duration {
	end := c.End
	if c.IsOpen() {
		end = c.Run.SampledUntil
	}
	return max((end-c.Start).GetOffset()-c.Run.Observed, 0)
}

// GetUncertainty returns the energy by which missing readings may change GetDeliveredEnergy of a closed call. Before
// the first metering, that is the call's energy in the unobserved time.
func (c *Call) GetUncertainty() units.WattHours {
	if !c.IsOpen() && c.Metering.Count == 0 {
		return c.Power.For(c.GetUnobservedTime())
	}
	return max(c.Metering.Uncertainty, c.getStepUncertainty())
}

// getStepUncertainty returns the energy between the readings around the accepted clock steps, which a metering may
// date outside the call's runs.
func (c *Call) getStepUncertainty() units.WattHours {
	if c.Metering.Count == 0 {
		return 0
	}
	return c.Power.For(time.Duration(len(c.EarlierRuns)) * lease.ReportInterval)
}

// GetFinalShortfall returns the energy that a closed call did not deliver, of that which was due by its end.
// Sites deliver without a leader, so only the meters can show a shortfall in the unobserved time, beyond their
// uncertainty.
func (c *Call) GetFinalShortfall() units.WattHours {
	dueTime := (c.End - c.Start).GetOffset()
	if c.State != CallCompleted {
		dueTime -= callResponseTime
	}
	due := min(c.Power.For(dueTime), c.GetEnergy())
	due -= min(c.Power.For(c.GetUnobservedTime()), c.GetUncertainty(), max(due-c.Run.GetEnergy(), 0))
	due -= min(c.getStepUncertainty(), max(c.Run.GetEnergy()-c.GetDeliveredEnergy(), 0))
	return max(due-c.GetDeliveredEnergy(), 0)
}
