package dst

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// recoveryTimeout is the time after the last fault in which everything that needs no charging must recover.
const recoveryTimeout = 90 * time.Second

// acknowledgementTimeout is the time from a renewal until the site's next report has reached the leader.
const acknowledgementTimeout = lease.ReportInterval + 500*time.Millisecond

// waitForConvergence runs without faults until the cluster has recovered, and then until reserve and power are as
// requested.
func (s *simulation) waitForConvergence() {
	s.waitUntil(recoveryTimeout, func(state *fleet.State) error {
		return cmp.Or(s.compareReplicas(state), s.compareGateways(), s.compareRequests(state), s.compareSites(state))
	})
	s.waitUntil(recoveryTimeout+3*s.profile.MaxChargeTime, func(state *fleet.State) error {
		return cmp.Or(s.compareRequests(state), s.compareActiveCommitment(state), s.comparePower(state))
	})
	claimsEnd := s.now.Add(recoveryTimeout)
	s.waitUntil(recoveryTimeout, func(state *fleet.State) error {
		if s.now < claimsEnd {
			return s.compareReserve(state)
		}
		s.removeOrdersAndPlans()
		return nil
	})
	s.waitUntil(recoveryTimeout+3*s.profile.MaxChargeTime, func(state *fleet.State) error {
		return cmp.Or(s.compareReserve(state), s.comparePower(state))
	})
}

// removeOrdersAndPlans ends the claims that may delay a pending commitment or a contingency (D1). A node must lead.
func (s *simulation) removeOrdersAndPlans() {
	leader := s.findLeader()
	leader.control.SetSitePlans(leader.status.Term, make([]round.SitePlan, len(leader.control.State.Sites)))
	for _, order := range leader.control.State.Orders.Open {
		s.submitChange(fleet.Change{CancelOrder: order.ID})
	}
	for _, schedule := range leader.control.State.Schedules.Open {
		s.submitChange(fleet.Change{WithdrawSchedule: schedule.ID})
	}
}

// waitUntil runs until compare returns nil for the leader's state.
func (s *simulation) waitUntil(timeout time.Duration, compare func(*fleet.State) error) {
	for deadline := s.now.Add(timeout); ; s.runUntil(s.now.Add(s.drawDuration(time.Second))) {
		err := errors.New("no node leads")
		if leader := s.findLeader(); leader != nil {
			err = compare(leader.control.State)
		}
		if err == nil {
			return
		}
		if s.now > deadline {
			reportViolation("convergence", "%v after the last fault: %v", s.now.Sub(s.faultsEnd), err)
		}
	}
}

func (s *simulation) compareReplicas(expected *fleet.State) error {
	requireNoError(expected.Ledger.CheckInvariants())
	for _, v := range s.voters {
		state := v.node.control.State
		if !v.node.status.CaughtUp || state.Version.Index != s.log.getLastIndex() || state.Version != expected.Version {
			return fmt.Errorf(
				"node %d has status %+v at index %d of %d",
				v.id,
				v.node.status,
				state.Version.Index,
				s.log.getLastIndex(),
			)
		}
		if !reflect.DeepEqual([]any{state.Ledger, state.Sites, state.Rebalance, state.Orders.GetTargets()},
			[]any{expected.Ledger, expected.Sites, expected.Rebalance, expected.Orders.GetTargets()}) {
			reportViolation("P3", "node %d and the leader have different states at version %v", v.id, state.Version)
		}
	}
	return nil
}

func (s *simulation) compareRequests(state *fleet.State) error {
	for _, r := range s.requests {
		if r.change.SetSignal != nil && r.result != nil {
			continue // Its result is not kept.
		}
		saved := state.Results.Find(r.change.Key)
		if r.result == nil || saved == nil || saved.Version != r.result.Version {
			return fmt.Errorf("request %s returned %+v, and the leader has %+v", r.change.Key, r.result, saved)
		}
	}
	return nil
}

func (s *simulation) compareSites(state *fleet.State) error {
	for index, h := range s.registered[:len(state.Sites)] {
		if h.isRetired {
			continue
		}
		floors := state.GetFloors(units.SiteIndex(index))
		if !h.isLeased || h.leaseDeadline < s.faultsEnd.Add(leaseDuration) ||
			h.applied.ClientReserve != floors.ClientReserve ||
			h.applied.MakerMinimum != floors.MakerMinimum {
			return fmt.Errorf(
				"%s has envelope %+v, expected a new lease with floors %+v",
				h.definition.ID,
				h.applied,
				floors,
			)
		}
		if err := s.compareAcknowledgedLease(h, &s.findLeader().control.Contacts.Records[index].Status); err != nil {
			return err
		}
		missingCount := 0
		for _, boot := range h.boots {
			for _, reading := range boot.readings {
				if reading.sampledAt <= s.faultsEnd && !reading.isStored && !reading.isErased {
					missingCount++
				}
			}
		}
		if metered := h.sumMeteredEnergy(); missingCount > 0 || h.store.Lifetime != metered {
			return fmt.Errorf(
				"the store lacks %d readings of %s and counts %+v, expected %+v",
				missingCount,
				h.definition.ID,
				h.store.Lifetime,
				metered,
			)
		}
	}
	return nil
}

// compareActiveCommitment requires the active commitment as far as capacity allows, whatever orders are open.
func (s *simulation) compareActiveCommitment(state *fleet.State) error {
	return s.sumReserve(state).compareBounds(escrow.Policy{
		Commitment: state.Ledger.ActiveCommitment, Contingency: escrow.Contingency{Kind: escrow.ContingencyNone},
	})
}

// compareReserve requires that nothing is pending, and that the reserve is neither too small nor too large.
func (s *simulation) compareReserve(state *fleet.State) error {
	ledger := &state.Ledger
	for index, h := range s.registered {
		row, energyWh := &ledger.Rows[index], h.computeProtectedEnergy()
		isPending := row.HasPendingBase() || row.Confirmed != row.Granted
		if !h.isRetired && (energyWh != float64(state.GetFloors(h.index).Total()) || isPending) {
			return fmt.Errorf("%s protects %.0f Wh and has the pending row %+v", h.definition.ID, energyWh, *row)
		}
	}
	if state.Rebalance.Running || ledger.ActiveCommitment != ledger.Policy.Commitment ||
		ledger.ActiveAccounting != ledger.Policy.Accounting {
		return fmt.Errorf("rebalance %+v or policy %+v is pending", state.Rebalance, ledger.Policy)
	}
	sums := s.sumReserve(state)
	return cmp.Or(sums.compareBounds(ledger.Policy), sums.compareSurplus(ledger.Policy))
}

// reserveSums holds the shares that the available sites truly hold, and their share limits, in total and by region.
type reserveSums struct {
	held, limit             units.WattHours
	regionHeld, regionLimit []units.WattHours
}

func (s *simulation) sumReserve(state *fleet.State) reserveSums {
	sums := reserveSums{
		regionHeld:  make([]units.WattHours, len(state.Regions)),
		regionLimit: make([]units.WattHours, len(state.Regions)),
	}
	// A raise can outlast the faults if the calendar time has stepped back. Its target is no capacity for shares,
	// unless the commitment needs it.
	fitsBesideRaises := state.ComputeRaisedShareCapacity() >= state.Ledger.Policy.Commitment
	for index, h := range s.registered {
		if row := state.Ledger.Rows[index]; h.isAvailable() {
			if fitsBesideRaises {
				row.ClientReserve = max(row.ClientReserve, state.Sites[index].RaiseTarget)
			}
			held := row.Delivery.ComputeReserve(units.WattHours(h.computeHeldShare()))
			row.Capacity -= 2 * h.statedError // A share must leave room for the rest level.
			limit := row.Delivery.ComputeReserve(row.GetShareLimit(state.Ledger.Policy.Accounting))
			sums.held, sums.limit = sums.held+held, sums.limit+limit
			sums.regionHeld[row.Region] += held
			sums.regionLimit[row.Region] += limit
		}
	}
	return sums
}

// compareBounds requires each bound of E6 as far as capacity allows.
func (r reserveSums) compareBounds(policy escrow.Policy) error {
	total, outsideRegion := policy.GetRequirement()
	if r.held < min(total, r.limit) {
		return fmt.Errorf("the sites hold %d Wh, expected %d Wh", r.held, min(total, r.limit))
	}
	for region := range r.regionHeld {
		outside, expected := r.held-r.regionHeld[region], min(outsideRegion, r.limit-r.regionLimit[region])
		if outside < expected {
			return fmt.Errorf("the sites outside region %d hold %d Wh, expected %d Wh", region, outside, expected)
		}
	}
	return nil
}

// compareSurplus requires that no region could release more than 1% of the required total, plus 1 Wh for each site.
func (r reserveSums) compareSurplus(policy escrow.Policy) error {
	total, outsideRegion := policy.GetRequirement()
	for region := range r.regionHeld {
		surplus := min(r.regionHeld[region], r.held-total)
		for other := range r.regionHeld {
			if other != region && outsideRegion > 0 {
				surplus = min(surplus, r.held-r.regionHeld[other]-outsideRegion)
			}
		}
		if surplus > total/100+maxSiteCount {
			return fmt.Errorf(
				"region %d holds a surplus of %d Wh, above 1%% of the required %d Wh",
				region,
				surplus,
				total,
			)
		}
	}
	return nil
}

// comparePower requires that the batteries deliver each active order, unless none that it steers can do more.
func (s *simulation) comparePower(state *fleet.State) error {
	targets := state.GetTradingTargets(state.Schedules.AdvancedTo)
	for _, target := range targets {
		var delivered, rated, dischargeHeadroom, chargeHeadroom units.Watts
		for index, h := range s.registered {
			scope, battery := state.GetSiteScope(units.SiteIndex(index)), h.battery.ComputeState()
			if h.isRetired || !scopetree.Contains(target.Region, scope) {
				continue
			}
			delivered, rated = delivered+battery.Power, rated+h.definition.RatedPower
			if !h.isAvailable() || dispatch.FindSteeringTarget(targets, scope).Region != target.Region {
				continue
			}
			// A battery that is further than marginWh from a limit can run at its rated power.
			ratedPower, capacity := float64(h.definition.RatedPower), float64(h.definition.Capacity)
			marginWh := ratedPower*2*commandTimeout.Hours() + capacity/restLevelDivisor + float64(2*h.statedError)
			if battery.ChargeWh > float64(h.getTotalFloor())+marginWh {
				dischargeHeadroom += h.definition.RatedPower - battery.Power
			}
			if battery.ChargeWh < float64(h.definition.Capacity)-marginWh {
				chargeHeadroom += h.definition.RatedPower + battery.Power
			}
		}
		shortfall, tolerance := target.Power-delivered, target.Power.Abs()/100+rated/1000
		if min(shortfall, dischargeHeadroom) > tolerance || min(-shortfall, chargeHeadroom) > tolerance {
			return fmt.Errorf("the batteries deliver %d W of the order %+v", delivered, target)
		}
	}
	return nil
}

// compareAcknowledgedLease requires that status, the leader's newest of h, names the lease that h holds. Until the next
// report is due it may name the previous lease, if that began after the faults and covers the stated lease end (D3).
func (s *simulation) compareAcknowledgedLease(h *siteHost, status *wire.Status) error {
	current, previous := h.applied.AnchorSequence, h.previousLease
	isInTransit := status.LeaseSequence == previous.anchorSequence &&
		s.now.Sub(previous.replacedAt) <= acknowledgementTimeout &&
		previous.deadline >= s.faultsEnd.Add(leaseDuration) && current-previous.anchorSequence <= lease.MaxAnchorLag
	if status.Anchor.BootID != h.controller.bootID || status.LeaseSequence != current && !isInTransit {
		return fmt.Errorf(
			"%s has acknowledged the lease with anchor sequence %d, expected %d, which replaced %d %v ago",
			h.definition.ID, status.LeaseSequence, current, previous.anchorSequence, s.now.Sub(previous.replacedAt),
		)
	}
	return nil
}
