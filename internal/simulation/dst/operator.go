package dst

import (
	"encoding/json"
	"strconv"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// request is an operator's change. Its idempotency key is its index in simulation.requests.
type request struct {
	change fleet.Change
	// acceptedAt is the true time at which a leader first accepted the change.
	acceptedAt units.Instant
	result     *fleet.Result
	// answeredAt is the true time at which a node first had the saved result.
	answeredAt units.Instant
	// answerIndex orders the results, also within one entry.
	answerIndex int
}

func (s *simulation) submitChange(change fleet.Change) {
	change.Key = strconv.Itoa(len(s.requests))
	if s.trace != nil {
		encoded, err := json.Marshal(change)
		requireNoError(err)
		s.writeTrace("request %s", encoded)
	}
	s.requests = append(s.requests, &request{change: change})
	defer s.useStream(s.forkStream())()
	s.sendRequest(s.findRequest(change.Key))
}

func (s *simulation) findRequest(key string) *request {
	index, err := strconv.Atoi(key)
	requireNoError(err)
	return s.requests[index]
}

// sendRequest submits r to every node that claims to lead, and repeats until r has a result.
// A repeat can follow the result.
func (s *simulation) sendRequest(r *request) {
	for _, v := range s.voters {
		if control := v.node.control; v.node.isRunning() && control.GetLeaderTerm() != 0 {
			control.QueueSubmission(func() {
				if control.Submit(r.change) && r.acceptedAt == 0 {
					r.acceptedAt = s.now
				}
			})
		}
	}
	s.scheduleAfter(nil, s.drawDuration(time.Second, max(4*time.Second, s.profile.FaultPeriod/5000)), func() {
		if r.result == nil || s.now < s.faultsEnd && s.drawBool(0.1) {
			s.sendRequest(r)
		}
	})
}

// handleResult checks that all attempts of a change have one outcome on all nodes (R3).
func (s *simulation) handleResult(result *fleet.Result) {
	switch r := s.findRequest(result.Key); {
	case r.result == nil && result.Refusal != nil:
		r.result = result
		s.recordEvent("refused as "+string(result.Refusal.Code), "request %s: %s", result.Key, result.Refusal.Reason)
	case r.result == nil:
		s.savedCount++
		r.result, r.answeredAt, r.answerIndex = result, s.now, s.savedCount
		s.recordEvent("saved "+string(result.Operation), "request %s", result.Key)
	case r.change.SetSignal != nil: // No result is kept, so a repeated value has the version of its own entry.
	case r.result.Version != result.Version || (r.result.Refusal == nil) != (result.Refusal == nil):
		reportViolation("R3", "request %s has the results %+v and %+v", result.Key, r.result, result)
	}
}

func (s *simulation) placeOrder() {
	power := s.drawEnergy(s.sumCapacity(), -0.8, 1.6).Over(s.profile.MaxChargeTime)
	order := &fleet.OrderRequest{Power: power / drawElement[units.Watts](s.random, 1, 10)}
	order.Region, order.Power = s.drawScope(order.Power)
	if s.drawBool(0.3) {
		order.Duration = time.Second + s.drawDuration(s.profile.MaxChargeTime/2)
	}
	if s.drawBool(0.2) {
		order.Start = s.drawFutureTime(s.profile.MaxChargeTime / 4)
	}
	s.submitChange(fleet.Change{PlaceOrder: order})
}

func (s *simulation) drawFutureTime(maxDelay time.Duration) fleet.UnixMilli {
	return fleet.UnixMilli(calendarOrigin.Add(time.Duration(s.now) + s.drawDuration(maxDelay)).UnixMilli())
}

func (s *simulation) cancelOrder() {
	lastID := s.counts["saved "+string(fleet.OperationPlaceOrder)]
	s.submitChange(fleet.Change{CancelOrder: fleet.OrderID(max(1, lastID-s.random.IntN(3)))})
}

func (s *simulation) setReserves() {
	var updates []fleet.ReserveUpdate
	for _, index := range s.random.Perm(len(s.sites))[:drawElement(s.random, 1, 2, len(s.sites))] {
		definition := &s.sites[index].definition
		update := fleet.ReserveUpdate{Site: definition.ID}
		if s.drawBool(0.2) {
			update.MakerMinimum = &fleet.Amount{Percent: s.drawFloat(1, 20)}
		} else {
			update.ClientReserve = &fleet.Amount{
				Energy: s.drawEnergy(definition.Capacity, 0, drawElement(s.random, 0.4, 0.4, 1.02)),
			}
		}
		updates = append(updates, update)
	}
	s.submitChange(fleet.Change{SetReserves: updates})
}

func (s *simulation) setCommitment() {
	s.submitChange(
		fleet.Change{
			SetSettings: &fleet.SettingsUpdate{
				Commitment: new(s.drawEnergy(s.sumCapacity(), 0, drawElement(s.random, 0.35, 0.35, 0.9))),
			},
		},
	)
}

func (s *simulation) setAccounting() {
	s.submitChange(
		fleet.Change{
			SetSettings: &fleet.SettingsUpdate{
				Accounting: new(drawElement(s.random, lease.Stacked, lease.Overlapping)),
			},
		},
	)
}

func (s *simulation) drawContingency() *escrow.Contingency {
	return drawElement(s.random,
		&escrow.Contingency{Kind: escrow.ContingencyLargestRegion},
		&escrow.Contingency{Kind: escrow.ContingencyNone},
		&escrow.Contingency{Kind: escrow.ContingencyFixed, Energy: s.drawEnergy(s.sumCapacity(), 0.01, 0.1)})
}

func (s *simulation) setMargins() {
	s.submitChange(fleet.Change{SetSettings: drawElement(
		s.random,
		&fleet.SettingsUpdate{Contingency: s.drawContingency()},
		&fleet.SettingsUpdate{ChurnMarginPercent: new(s.drawFloat(0, 10))},
		&fleet.SettingsUpdate{
			SplitFleetPercent:  new(s.drawFloat(5, 70)),
			SplitRegionPercent: new(s.drawFloat(20, 80)),
		},
	)})
}

func (s *simulation) startRebalance() {
	start := &fleet.RebalanceStart{}
	for _, h := range s.registered {
		if !h.isRetired && s.drawBool(0.5) {
			start.Weights = append(
				start.Weights,
				fleet.SiteWeight{Site: h.definition.ID, Weight: drawElement(s.random, 0, 0.2, 1, 5)},
			)
		}
	}
	s.submitChange(fleet.Change{Rebalance: fleet.NewRebalanceStart(start.Weights, len(start.Weights)%2 == 1)})
}

func (s *simulation) addSite() {
	if len(s.sites) < min(maxSiteCount, s.profile.MaxSiteCount+4) {
		s.addSites(1)
	}
}

func (s *simulation) retireSite() {
	if len(s.sites)-s.counts["saved "+string(fleet.OperationRetireSite)] > minSiteCount {
		s.submitChange(fleet.Change{RetireSite: s.drawSite().definition.ID})
	}
}
