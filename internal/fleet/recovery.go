package fleet

import (
	"fmt"

	"zephra.example/zephra/internal/units"
)

// StartEpoch turns a backup, or the state of a surviving replica, into the initial state of a recovered
// cluster. Any later change is lost, so it cancels the open orders, which may have been cancelled since,
// and suspends share lowerings, because the commitment may have been raised since.
func (s *State) StartEpoch(epoch uint64, now UnixMilli) {
	s.Version.Epoch, s.AwaitsCommitment = epoch, true
	s.Ledger.StartEpoch(s.Version)
	s.Orders.closeOrders(&Command{Time: now}, OrderCancelled, func(*Order) bool { return true })
	if s.Rebalance.Running {
		s.Rebalance.Running, s.Rebalance.FinishedAt = false, now
	}
	for index := range s.Credentials {
		s.Credentials[index].TokenHash = "" // A lost entry may have used or revoked the token.
	}
	for index := range s.Sites {
		s.Sites[index].Setpoint = 0
	}
}

// ReserveSiteIndexes adds retired sites until there are siteCount. A survivor's telemetry can be newer
// than its control state, and a site that took one of those indexes would show another site's readings.
func (s *State) ReserveSiteIndexes(siteCount int) {
	for index := len(s.Sites); index < siteCount; index++ {
		definition := SiteDefinition{ID: fmt.Sprintf("lost-%v-%d", s.Version, index), Region: "lost", Capacity: units.KilowattHour, RatedPower: 1}
		if len(s.Regions) > 0 {
			definition.Region = s.Regions[0]
		}
		t := transaction{State: s, command: &Command{}}
		if t.addSites([]SiteDefinition{definition}, &Result{}) == nil {
			t.retireSite(definition.ID, nil)
		}
	}
}
