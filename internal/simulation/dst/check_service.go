package dst

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/site/device/simulated"
)

// stopMarker is the controller.StopMarker of a site's host, whose witness outlasts a lost disk.
type stopMarker struct{ kind lease.StopKind }

func (m *stopMarker) Load() (kind lease.StopKind, isInDoubt bool) { return m.kind, false }

func (m *stopMarker) Save(kind lease.StopKind) (isDurable bool) {
	m.kind = kind
	return true
}

// checkStop checks that no command starts a battery whose newest envelope, of any boot, is a stop (S5).
func (h *siteHost) checkStop(next simulated.State) {
	if h.applied.IsStop && next.Power != 0 && !next.IsEventResult {
		reportViolation("S5", "%s starts %d W while it is out of service", h.definition.ID, next.Power)
	}
}

// checkShownService checks that each site that view shows as out of service has stopped, unless a later entry has
// returned it (S5). checkStop then covers the time until its return.
func (s *simulation) checkShownService(view *round.View) {
	for index := range view.Records {
		h := s.registered[index]
		if view.GetService(h.index) != escrow.OutOfService || h.applied.Version[1] > view.State.Version.Index {
			continue
		}
		if power := h.battery.ComputeState().Power; power != 0 || !h.applied.IsStop {
			reportViolation("S5", "%s shows as out of service, but runs at %d W with IsStop=%t",
				h.definition.ID, power, h.applied.IsStop)
		}
	}
}
