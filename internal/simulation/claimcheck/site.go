package claimcheck

import (
	"math"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

const (
	efficiency       = 0.95
	guardBandDivisor = 4000
)

// siteSpec describes a battery and its building.
type siteSpec struct {
	fleet.SiteDefinition
	region          int
	initialChargeWh float64
	// The load is a daily cosine with its maximum, peakLoad, at peakHour in UTC.
	peakLoad units.Watts
	peakHour float64
}

// getLoad returns the building's load, which is constant in each quarter hour and the same on every day.
func (s *siteSpec) getLoad(at time.Time) units.Watts {
	hour := at.Truncate(loadStep).Sub(origin).Hours()
	return units.Watts(float64(s.peakLoad) * (0.65 + 0.35*math.Cos(2*math.Pi*(hour-s.peakHour)/24)))
}

// site is a battery with an ideal controller and link. It stops at its floor and recharges below it (E7).
type site struct {
	*siteSpec
	chargeWh float64
	envelope lease.Envelope
	status   wire.Status
}

// getAnchorTime returns the time at which the site sent the report that its envelope names.
func (s *site) getAnchorTime() units.Instant {
	return startInstant.Add(time.Duration(s.envelope.Anchor.Sequence-1) * stepLength)
}

func (s *site) getGuardBand() units.WattHours { return s.Capacity / guardBandDivisor }

func (s *site) getRestLevel() units.WattHours { return s.envelope.Floors.Total() + 2*s.getGuardBand() }

// getDemandLimit returns the demand limit that applies at now.
func (s *site) getDemandLimit(now units.Instant) lease.MeterLimit {
	limits := s.envelope.Meter.GetDemandTimetable()
	if power := limits.GetPower(now.Sub(s.getAnchorTime())); power != lease.NoLimit {
		return lease.MeterLimit{IsSet: true, Power: power}
	}
	return lease.MeterLimit{}
}

// getEquipmentRange returns the powers that the rating and the grid connection permit.
func (s *site) getEquipmentRange(load units.Watts) lease.PowerRange {
	rated := lease.PowerRange{Min: -s.RatedPower, Max: s.RatedPower}
	return applyLimits(lease.MeterLimits{Import: *s.Terms.Import, Export: *s.Terms.Export}, rated, load)
}

func applyLimits(limits lease.MeterLimits, battery lease.PowerRange, load units.Watts) lease.PowerRange {
	return lease.PowerRange{
		Min: controller.ApplyMeterLimits(limits, battery, load, battery.Min),
		Max: controller.ApplyMeterLimits(limits, battery, load, battery.Max),
	}
}

// getAvailableRange returns the setpoints that the site would deliver at now.
func (s *site) getAvailableRange(now units.Instant, load units.Watts) lease.PowerRange {
	charge, equipment := units.WattHours(s.chargeWh), s.getEquipmentRange(load)
	getLimit := func(distance units.WattHours, duration time.Duration) units.Watts {
		return min(max(distance, 0).Over(duration), s.RatedPower)
	}
	if deficit := s.getRestLevel() - charge; deficit > s.getGuardBand() {
		lowest := equipment.Clamp(-getLimit(s.Capacity-charge, controller.CommandTimeout))
		return lease.PowerRange{Min: lowest, Max: max(lowest, -getLimit(deficit, stepLength))}
	}
	battery := lease.PowerRange{
		Min: equipment.Clamp(-getLimit(s.Capacity-charge, controller.CommandTimeout)),
		Max: equipment.Clamp(getLimit(charge-s.getRestLevel(), controller.CommandTimeout)),
	}
	return applyLimits(lease.MeterLimits{Demand: s.getDemandLimit(now)}, battery, load)
}

func (s *site) getSetpoint(now units.Instant) units.Watts {
	timetable := s.envelope.GetTimetable()
	return timetable.GetPower(now.Sub(s.getAnchorTime()))
}

// getPower returns the battery's true power at now.
func (s *site) getPower(now units.Instant, load units.Watts) units.Watts {
	if s.status.Mode != wire.ModeLeased {
		return 0
	}
	return s.getAvailableRange(now, load).Clamp(s.getSetpoint(now))
}

func (s *site) applyEnvelope(envelope lease.Envelope) {
	s.envelope, s.status.Mode = envelope, wire.ModeLeased
	s.status.Version, s.status.LeaseSequence = envelope.Version, envelope.Anchor.Sequence
	s.status.LeaseEnd = lease.ComputeEnd(s.getAnchorTime(), envelope.Duration)
}

func (s *site) updateStatus(now units.Instant, load units.Watts) {
	status := &s.status
	status.Sequence++
	status.SampledAt, status.Load, status.Charge = now, load, units.WattHours(s.chargeWh)
	status.AnchorAge, status.TogglesDemandLimit = now.Sub(startInstant)%stepLength, true
	status.IsRampless = true
	if status.Mode != wire.ModeLeased {
		return
	}
	status.RestLevel, status.Setpoint = s.getRestLevel(), s.getSetpoint(now)
	status.Held = max(0, min(status.Charge-s.getGuardBand(), s.envelope.Floors.Total()))
	status.Available = s.getAvailableRange(now, load)
	status.Power = status.Available.Clamp(status.Setpoint)
	status.Statement.Power = lease.Timetable{Initial: status.Power}
	status.Statement.Power.SetPowerFrom(status.LeaseEnd.Sub(now), 0)
}

// runBattery integrates power over one step.
func (s *site) runBattery(power units.Watts) {
	energyWh := convertToEnergy(power)
	s.chargeWh -= max(energyWh/efficiency, energyWh*efficiency)
}

// convertToEnergy returns the Wh of power in one step.
func convertToEnergy(power units.Watts) float64 { return float64(power) * stepLength.Hours() }
