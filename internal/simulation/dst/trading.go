package dst

import (
	"strconv"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// drawTradeScope returns a scope, and a power that is near its limits.
func (s *simulation) drawTradeScope() (region string, power units.Watts) {
	power = s.sumCapacity().Over(s.profile.MaxChargeTime) / drawElement[units.Watts](s.random, 1, 5, 20)
	return s.drawScope(power)
}

func (s *simulation) drawScheduleID() fleet.ScheduleID {
	return fleet.ScheduleID(max(1, s.counts["saved "+string(fleet.OperationSubmitSchedule)]-s.random.IntN(2)))
}

// changeSchedule submits, amends or withdraws a schedule.
func (s *simulation) changeSchedule() {
	if s.drawBool(0.15) {
		s.submitChange(fleet.Change{WithdrawSchedule: s.drawScheduleID()})
		return
	}
	region, power := s.drawTradeScope()
	request := &fleet.ScheduleRequest{Reference: strconv.Itoa(len(s.requests)), Region: region}
	if s.drawBool(0.2) {
		request = &fleet.ScheduleRequest{ID: s.drawScheduleID()}
	}
	request.OfflineDuration = s.drawScheduleOfflineDuration()
	timeScale := min(s.profile.MaxChargeTime, 2*s.profile.FaultPeriod)
	end := s.drawFutureTime(timeScale / 4)
	for range 1 + s.random.IntN(6) {
		interval := fleet.ScheduleInterval{Start: end, Power: units.Watts(float64(power) * s.drawFloat(-0.6, 1))}
		if s.drawBool(0.2) {
			interval.Start = end.Add(time.Second + s.drawDuration(timeScale/10))
		}
		end = interval.Start.Add(time.Second + s.drawDuration(timeScale/6))
		interval.End = end
		request.Intervals = append(request.Intervals, interval)
	}
	s.submitChange(fleet.Change{SetSchedule: request})
}

// sendSignal sends a few values of a regulation signal, 2 s apart.
func (s *simulation) sendSignal() {
	region, amplitude := s.drawTradeScope()
	for index := range 1 + s.random.IntN(6) {
		s.scheduleAt(nil, max(min(s.now.Add(time.Duration(index)*2*time.Second), s.faultsEnd), s.now), func() {
			s.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{
				Region: region, Power: units.Watts(float64(amplitude) * s.drawFloat(-0.3, 0.3)),
				Timeout: 10 * time.Second,
				Source:  "simulation", Sequence: uint64(len(s.requests)),
			}})
		})
	}
}
