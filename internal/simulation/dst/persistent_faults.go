package dst

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	maxInstant units.Instant = math.MaxInt64 / 2
	// expiryTime is longer than the time from a cut to the expiry of its sites.
	expiryTime = 40 * time.Second
)

// checkPersistentFault injects one fault that never ends into a converged cluster. The unaffected sites
// must keep their leases, replace the lost reserve and deliver a new order.
func (s *simulation) checkPersistentFault() {
	s.faultsEnd = s.now
	s.injectPersistentFault()
	for end := s.now.Add(expiryTime); s.now < end; s.runUntil(s.now.Add(100 * time.Millisecond)) {
		for _, h := range s.registered {
			if h.isAvailable() && !h.isLeased {
				reportViolation("R3", "%s is in fallback although it can reach a quorum", h.definition.ID)
			}
		}
	}
	s.placeOrder()
	s.waitUntil(recoveryTimeout+3*s.profile.MaxChargeTime, func(state *fleet.State) error {
		for index, h := range s.registered {
			if row := &state.Ledger.Rows[index]; !h.isAvailable() && row.Counted && row.Confirmed > 0 {
				return fmt.Errorf("%s is unavailable and still counts %d Wh", h.definition.ID, row.Confirmed)
			}
		}
		return cmp.Or(s.compareRequests(state), s.compareActiveCommitment(state), s.comparePower(state))
	})
	s.removeOrdersAndPlans()
	s.waitUntil(recoveryTimeout+3*s.profile.MaxChargeTime, func(state *fleet.State) error {
		return s.sumReserve(state).compareBounds(state.Ledger.Policy)
	})
}

func (s *simulation) injectPersistentFault() {
	nodes := s.drawNodeHosts()
	voters := nodes[:len(s.voters)]
	minorityCount := 1 + s.random.IntN(len(voters)/2)
	kindCount := 7
	if len(s.gateways) > 0 {
		kindCount += 2
	}
	switch s.random.IntN(kindCount) {
	case 0:
		hosts := s.drawSiteHosts()
		s.cutLinks("persistent site cut", hosts, nodes, maxInstant)
		for _, h := range hosts {
			s.sites[h.address-maxVoterCount].hasPersistentFault = true
		}
	case 1:
		s.cutLinks("persistent partial site cut", s.drawSiteHosts(), nodes[1:], maxInstant)
	case 2:
		s.cutLinks("persistent voter cut", voters[:minorityCount], voters[minorityCount:], maxInstant)
	case 3:
		s.cutLinks("persistent partial voter cut", voters[:1], voters[1:1+minorityCount], maxInstant)
	case 4:
		v := s.drawVoter()
		s.recordEvent("persistent voter crash", "node %d", v.id)
		s.stopNode(v.node, s.drawBool(0.5))
	case 5:
		v := s.drawVoter()
		s.recordEvent("persistent disk stall", "node %d", v.id)
		v.slowUntil, v.maxWriteDelay, v.maxApplyDelay = maxInstant, time.Duration(maxInstant), time.Millisecond
	case 6:
		h := s.drawSite()
		s.recordEvent("persistent battery failure", "%s", h.definition.ID)
		h.recordEnergyLoss()
		h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionFail})
		h.hasPersistentFault = true
	case 7:
		s.cutLinks("persistent gateway cut", nodes[len(nodes)-1:], voters, maxInstant)
	default:
		s.recordEvent("persistent gateway crash", "node %d", s.gateways[0].id)
		s.stopNode(s.gateways[0].node, s.drawBool(0.5))
	}
}
