package dst

import (
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// lossDetectionTime is the time after which every status of a running site must reflect a loss of energy (E2).
const lossDetectionTime = 10 * time.Second

// reserveTruth compares what the center promises with what the batteries hold.
type reserveTruth struct {
	// published is the ledger after the newest committed entry. It supplies claims, never evidence.
	published escrow.Ledger
	// economics holds the efficiencies that operators have stated (E8).
	economics commercial.Inputs
	// exemptWh is the reserve at the sites that injected losses hit since the commitment was last met.
	exemptWh float64
}

// computeProtectedEnergy returns the charge under the floor that the site enforces.
func (h *siteHost) computeProtectedEnergy() float64 {
	state := h.battery.ComputeState()
	if state.IsFailed || state.IsIslanded {
		return 0
	}
	return min(state.ChargeWh, float64(h.getTotalFloor()))
}

func (h *siteHost) isRegistered() bool {
	return int(h.index) < len(h.sim.registered) && h.sim.registered[h.index] == h
}

func (h *siteHost) isOutOfService() bool {
	return h.isRegistered() && h.sim.reserve.published.Rows[h.index].Service == escrow.OutOfService
}

func (h *siteHost) getExportLimit() lease.MeterLimit {
	if !h.isRegistered() {
		return lease.MeterLimit{}
	}
	return h.sim.reserve.economics.GetTerms(h.index).Export
}

// computeDeliverable returns the energy that reaches the grid from storedWh within callDuration (E8).
// The building's load is not certain, so it adds nothing to an export limit.
func (h *siteHost) computeDeliverable(storedWh float64, callDuration time.Duration) float64 {
	power := h.definition.RatedPower
	if limit := h.getExportLimit(); limit.IsSet {
		power = min(power, limit.Power)
	}
	return min(storedWh*h.sim.reserve.economics.GetTerms(h.index).Efficiency,
		float64(power)*callDuration.Hours())
}

// computeHeldShare returns the part of the protected energy that is not promised to the client (P6).
func (h *siteHost) computeHeldShare() float64 {
	// A battery that is out of service may be removed at any time, so P2 must hold without it.
	if h.isRetired || h.applied.Share == 0 || h.isOutOfService() {
		return 0
	}
	ledger, energyWh := &h.sim.reserve.published, h.computeProtectedEnergy()
	if ledger.ActiveAccounting == lease.Stacked {
		energyWh -= float64(ledger.Rows[h.index].ActiveBase)
	}
	return min(max(energyWh, 0), float64(h.applied.Share))
}

// recordEnergyLoss runs before a fault that takes energy from the battery.
func (h *siteHost) recordEnergyLoss() {
	h.checkFloor()
	h.sim.reserve.exemptWh += float64(h.applied.Share)
	h.lossAt, h.isLossUnreported = h.sim.now, true
}

// checkReserve checks that the batteries hold the active commitment (P2), and each one the share that is counted (E1,
// E2).
func (s *simulation) checkReserve() {
	ledger := &s.reserve.published
	totalWh, isAnyLossUnreported := 0.0, false
	for index, h := range s.registered {
		heldWh := h.computeHeldShare()
		if confirmed := ledger.Rows[index].Confirmed; heldWh < float64(confirmed)-floatErrorWh && !h.isLossUnreported {
			reportViolation(
				"E1",
				"%s holds a share of %.3f Wh, but the ledger counts %d Wh",
				h.definition.ID,
				heldWh,
				confirmed,
			)
		}
		totalWh += h.computeDeliverable(heldWh, fleet.DefaultCallDuration)
		isAnyLossUnreported = isAnyLossUnreported || h.isLossUnreported && !h.isRetired
	}
	if !isAnyLossUnreported && ledger.Confirmed >= ledger.ActiveCommitment {
		s.reserve.exemptWh = 0
	}
	if totalWh+s.reserve.exemptWh < float64(ledger.ActiveCommitment)-floatErrorWh {
		reportViolation("P2", "the sites hold %.3f Wh after losses and faults took %.0f Wh, expected %d Wh",
			totalWh, s.reserve.exemptWh, ledger.ActiveCommitment)
	}
}

// checkTransition checks the change from the published ledger to that of state, and publishes it.
func (s *simulation) checkTransition(state *fleet.State, evidence *contactEvidence) {
	before, after := &s.reserve.published, &state.Ledger
	for index := len(before.Rows); index < len(after.Rows); index++ {
		for _, h := range s.sites {
			if h.definition.ID == state.Sites[index].ID {
				h.index, s.registered = units.SiteIndex(index), append(s.registered, h)
			}
		}
	}
	s.checkStopTransition(state)
	s.checkLimitTransition(state)
	calledEnergy, evidence := s.checkCall(state, evidence)
	for index := range before.Rows {
		if before.Rows[index] != after.Rows[index] {
			s.registered[index].checkLeaseChange(&before.Rows[index], &after.Rows[index])
			s.registered[index].checkFloorChange(&before.Rows[index], &after.Rows[index], evidence)
		}
	}
	if after.ActiveCommitment < min(before.ActiveCommitment-calledEnergy, after.Policy.Commitment) {
		reportViolation(
			"E7",
			"the active commitment falls from %d Wh to %d Wh without a lowering",
			before.ActiveCommitment,
			after.ActiveCommitment,
		)
	}
	if old, next := before.Policy, after.Policy; next.Commitment < old.Commitment ||
		next.Accounting != old.Accounting ||
		next.ChurnMarginPercent < old.ChurnMarginPercent ||
		next.Contingency.Energy < old.Contingency.Energy {
		evidence.checkLowering(nil)
	}
	s.reserve.published, s.reserve.economics = after.Clone(), state.Economics
	s.checkReserve()
}

func (h *siteHost) checkLeaseChange(before, after *escrow.Row) {
	h.isRetired = after.State == escrow.Retired
	if after.Anchor != before.Anchor && h.isLossUnreported {
		// A site accepts a step of its charge after three ticks, which a pause delays.
		readings := h.boots[after.Anchor.BootID].readings[:after.Anchor.Sequence]
		h.isLossUnreported = readings[len(readings)-1].sampledAt.Sub(h.lossAt) < lossDetectionTime ||
			readings[max(len(readings)-5, 0)].sampledAt < h.lossAt
	}
	isExpiry := before.State == escrow.Leased && after.State == escrow.Expired
	if !isExpiry && (!before.Counted || after.Counted || h.isRetired) {
		return
	}
	h.sim.recordEvent("lease expired", "%s", h.definition.ID)
	h.expiryIndex = h.sim.log.getLastIndex()
	if h.sim.now < h.leaseDeadline {
		reportViolation(
			"L3",
			"%s is no longer counted before its lease deadline of %v",
			h.definition.ID,
			time.Duration(h.leaseDeadline),
		)
	}
	if after.Granted != before.Granted {
		reportViolation(
			"E4",
			"the expiry of %s changes its share from %d Wh to %d Wh",
			h.definition.ID,
			before.Granted,
			after.Granted,
		)
	}
}

func (h *siteHost) checkFloorChange(before, after *escrow.Row, evidence *contactEvidence) {
	if after.GetBase() != before.GetBase() {
		h.baseIndex = h.sim.log.getLastIndex()
	}
	isLowering := after.Granted < before.Granted || after.ClientReserve < before.ClientReserve ||
		after.MakerMinimum < before.MakerMinimum || after.Deferral.IsActive && !before.Deferral.IsActive
	if isLowering && before.State != escrow.NeverLeased || before.State == escrow.Leased && h.isRetired {
		h.sim.recordEvent("site lowering", "%s", h.definition.ID)
		evidence.checkLowering(h)
	}
	floor := after.GetFloors(h.sim.reserve.published.Policy.Accounting).Total()
	if after.Granted > before.Granted && float64(floor) > h.battery.ComputeState().ChargeWh {
		h.sim.recordEvent("share raised above charge", "%s", h.definition.ID)
	}
	if after.ActiveBase < min(before.ActiveBase, max(after.MakerMinimum, after.ClientReserve)) {
		reportViolation(
			"P6",
			"the active base of %s falls from %d Wh to %d Wh without a lowering",
			h.definition.ID,
			before.ActiveBase,
			after.ActiveBase,
		)
	}
	if energyWh := h.computeProtectedEnergy(); after.ActiveBase > before.ActiveBase &&
		float64(after.ActiveBase) > energyWh &&
		!h.isLossUnreported {
		reportViolation(
			"E7",
			"the active base of %s rises to %d Wh, but the site protects %.3f Wh",
			h.definition.ID,
			after.ActiveBase,
			energyWh,
		)
	}
}
