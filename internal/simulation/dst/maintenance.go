package dst

import (
	"time"

	"zephra.example/zephra/internal/control/fleet"
)

// startMaintenance takes a site out of service, and returns it after that request has a result.
func (s *simulation) startMaintenance() {
	id := s.drawSite().definition.ID
	s.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: id}})
	removal := s.requests[len(s.requests)-1]
	var returnSite func()
	returnSite = func() {
		if removal.result == nil {
			s.scheduleAfter(nil, time.Second, returnSite)
			return
		}
		s.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: id, IsInService: true}})
	}
	s.scheduleAfter(nil, s.drawDuration(max(s.faultsEnd.Sub(s.now), time.Second)), returnSite)
}

// startRaise requests a temporary raise that ends by the end of the faults.
func (s *simulation) startRaise() {
	until := s.drawFutureTime(max(s.faultsEnd.Sub(s.now), time.Second))
	s.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
		Region:  drawElement(s.random, "", s.drawPath(&s.drawSite().definition)),
		Reserve: fleet.Amount{Percent: s.drawFloat(10, 80)},
		ReadyBy: until.Add(-time.Second - s.drawDuration(s.profile.MaxChargeTime)), Until: until,
	}})
}
