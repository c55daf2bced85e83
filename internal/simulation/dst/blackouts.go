package dst

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// expiryGuard is the least time from the end of a lease until it has surely expired (L3).
const expiryGuard = 5 * time.Second

// startBlackout islands a site under up to its rated power. Half of the blackouts also cut its network.
func (s *simulation) startBlackout() {
	h, end := s.drawSite(), s.drawFaultEnd()
	if s.drawBool(0.5) {
		s.cutLinks("site cut", []*host{&h.host}, s.drawVoterHosts(), end)
	}
	load := h.definition.RatedPower / drawElement[units.Watts](s.random, 1, 4)
	h.recordEnergyLoss()
	h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionBlackout, Load: load})
	s.scheduleAt(
		nil,
		end,
		func() { h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionRestoreGrid}) },
	)
}

// updateApplicableFloor returns the total floor that applies now. An island releases the client's reserve, and from
// the saving of its loss or the sure expiry of its lease also the share (S4).
func (h *siteHost) updateApplicableFloor(isIslanded bool) units.WattHours {
	hasExpired := h.sim.now > h.leaseDeadline.Add(expiryGuard)
	// The envelope's flag is the center's own statement, so it counts only if the committed ledger agrees.
	isLossSaved := h.applied.IsIslandLossSaved && h.sim.reserve.published.Rows[h.index].Confirmed == 0
	h.isShareReleased = isIslanded && (h.isShareReleased || hasExpired || isLossSaved)
	truth := siteTruth{applied: h.applied}
	if isIslanded {
		truth.applied.ClientReserve = 0
	}
	if h.isShareReleased {
		truth.applied.Share = 0
	}
	return truth.getTotalFloor()
}
