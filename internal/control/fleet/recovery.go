package fleet

import (
	"fmt"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// StartEpoch turns a backup, or the state of a surviving replica, into the initial state of a recovered
// cluster. Any later change is lost, so it cancels the open orders, which may have been cancelled since,
// and suspends share lowerings, because the commitment may have been raised since.
func (s *State) StartEpoch(epoch uint64, now UnixMilli) {
	s.Version.Epoch, s.AwaitsCommitment = epoch, true
	s.Ledger.StartEpoch(s.Version)
	s.Orders.closeOrders(&Command{Time: now}, OrderCancelled, func(*Order) bool { return true })
	s.Calls.endCalls(now, (*Call).IsOpen)
	s.SignalHistory = s.CopySignalHistory(now) // Settlement needs the last value of each signal too.
	s.withdrawAllTrades(now)
	if s.Rebalance.Running {
		s.Rebalance.Running, s.Rebalance.FinishedAt = false, now
	}
	s.Credentials.CancelTokens() // A lost entry may have used or revoked a token.
	for index := range s.Sites {
		s.Sites[index].Setpoint, s.Sites[index].Changes, s.Sites[index].Lapse = 0, nil, SavedLapse{}
	}
}

// RevokeSiteKeys revokes the certificates of siteIDs in a state that no cluster runs yet.
func (s *State) RevokeSiteKeys(siteIDs []string) error {
	var unknownIDs []string
	for _, id := range siteIDs {
		if index, exists := s.FindSite(id); exists {
			s.Credentials.Edit(index, len(s.Sites)).Revoke()
		} else {
			unknownIDs = append(unknownIDs, id)
		}
	}
	if len(unknownIDs) > 0 {
		return fmt.Errorf("cannot revoke sites %q: the recovered data does not contain them", unknownIDs)
	}
	return nil
}

// CountAdmittedSites returns the number of sites that are neither retired nor revoked.
func (s *State) CountAdmittedSites() (siteCount int) {
	for index := range units.SiteIndex(len(s.Sites)) {
		if s.Ledger.Rows[index].State != escrow.Retired && !s.Credentials.Get(index).IsRevoked {
			siteCount++
		}
	}
	return siteCount
}

// ReserveSiteIndexes adds retired sites until there are siteCount. A survivor's telemetry can be newer
// than its control state, and a site that took one of those indexes would show another site's readings.
func (s *State) ReserveSiteIndexes(siteCount int) {
	for index := len(s.Sites); index < siteCount; index++ {
		definition := SiteDefinition{
			ID:         fmt.Sprintf("lost-%v-%d", s.Version, index),
			Region:     "lost",
			Capacity:   units.KilowattHour,
			RatedPower: 1,
		}
		if len(s.Regions) > 0 {
			definition.Region = s.Regions[0]
		}
		t := transaction{State: s, command: &Command{}}
		if t.addSites([]SiteDefinition{definition}, &Result{}) == nil {
			t.retireSite(definition.ID, nil)
		}
	}
}
