package dst

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// deliveryPeriod is the time after a fault for which the fleet's power is sampled. It exceeds a lease.
	deliveryPeriod         = 40 * time.Second
	deliverySampleInterval = 10 * time.Millisecond
	// centerOutageDuration is shorter than the remainder of any lease.
	centerOutageDuration = 12 * time.Second
)

var deliverySeedCount = flag.Uint64("delivery-seeds", 3, "number of seeds for each fault of TestDeliveryDuringFaults")

// deliveryRun is a fleet under one order. affected holds the sites with about 30% of its rated power.
type deliveryRun struct {
	*simulation
	affected []*siteHost
	order    units.Watts
}

func startDeliveryRun(s *simulation) *deliveryRun {
	r := &deliveryRun{simulation: s}
	s.regionCount = 1
	s.addSites(16)
	var totalRated, affectedRated units.Watts
	for _, h := range s.sites {
		h.injectBatteryEvent(
			siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: h.definition.Capacity * 7 / 10},
		)
		totalRated += h.definition.RatedPower
	}
	for _, h := range s.sites {
		if rated := affectedRated + h.definition.RatedPower; rated <= totalRated*3/10 {
			r.affected, affectedRated = append(r.affected, h), rated
		}
	}
	s.runFor(10 * time.Second)
	r.setOrder(totalRated / 5)
	s.runFor(5*time.Second + s.drawDuration(5*time.Second))
	return r
}

func (r *deliveryRun) setOrder(power units.Watts) {
	r.order = power
	r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
}

// measureError returns the time for which the power is over 2% off the order, and the integral of the relative error.
func (r *deliveryRun) measureError() (missedTime, errorIntegral time.Duration) {
	for range deliveryPeriod / deliverySampleInterval {
		shortfall := r.order
		for _, h := range r.sites {
			shortfall -= h.battery.ComputeState().Power
		}
		relativeError := float64(shortfall.Abs()) / float64(r.order.Abs())
		if relativeError > 0.02 {
			missedTime += deliverySampleInterval
		}
		errorIntegral += time.Duration(relativeError * float64(deliverySampleInterval))
		r.runFor(deliverySampleInterval)
	}
	return missedTime, errorIntegral
}

func (r *deliveryRun) cutAffectedSites(uplinkDuration, downlinkDuration time.Duration) {
	for _, h := range r.affected {
		for _, v := range r.voters {
			h.cutUntil[v.address], v.cutUntil[h.address] = r.now.Add(uplinkDuration), r.now.Add(downlinkDuration)
		}
	}
}

func (r *deliveryRun) cutBothWays() { r.cutAffectedSites(deliveryPeriod, deliveryPeriod) }

func (r *deliveryRun) pauseControllers() {
	for _, h := range r.affected {
		h.controller.isPaused = true
	}
}

func (r *deliveryRun) killControllers() {
	for _, h := range r.affected {
		h.controller.killProcess()
	}
}

func (r *deliveryRun) restartDuringCut() {
	r.cutBothWays()
	for _, h := range r.affected {
		r.scheduleAfter(nil, 5*time.Second, func() {
			h.controller.isStopped = true
			h.startController()
		})
	}
}

// cutBeforeAcknowledgement lets an order reach the affected sites, but neither their acknowledgements nor its revert
// arrive.
func (r *deliveryRun) cutBeforeAcknowledgement() {
	r.cutAffectedSites(deliveryPeriod, 0)
	r.setOrder(-r.order)
	r.scheduleAfter(nil, 300*time.Millisecond, r.cutBothWays)
}

func (r *deliveryRun) isolateMinority() {
	isolated, end := r.drawVoter(), r.now.Add(deliveryPeriod)
	r.cutBothWays()
	for _, h := range r.affected {
		h.cutUntil[isolated.address], isolated.cutUntil[h.address] = 0, 0
	}
	for _, v := range r.voters {
		v.cutUntil[isolated.address], isolated.cutUntil[v.address] = end, end
	}
}

func (r *deliveryRun) stopVoters(voters []*voter, isSilent bool) {
	for _, v := range voters {
		r.stopNode(v.node, isSilent)
		r.scheduleAfter(nil, centerOutageDuration, func() { r.startNode(v) })
		for _, h := range r.sites {
			if isSilent {
				v.cutUntil[h.address] = r.now.Add(centerOutageDuration)
			}
		}
	}
}

// raiseReserves sets the reserve of each affected site to what rated power would charge in chargeTime without losses.
func (r *deliveryRun) raiseReserves(chargeTime time.Duration) {
	var updates []fleet.ReserveUpdate
	for _, h := range r.affected {
		rechargeWh := float64(h.definition.RatedPower) * chargeTime.Hours()
		reserve := units.WattHours(h.battery.ComputeState().ChargeWh + rechargeWh)
		updates = append(
			updates,
			fleet.ReserveUpdate{Site: h.definition.ID, ClientReserve: &fleet.Amount{Energy: reserve}},
		)
	}
	r.submitChange(fleet.Change{SetReserves: updates})
}

func raiseThroughUplinkCut(chargeTime time.Duration) func(*deliveryRun) {
	return func(r *deliveryRun) {
		r.cutAffectedSites(deliveryPeriod, 0)
		r.raiseReserves(chargeTime)
	}
}

// boundRecharge adds the losses, and the last command, to the time of a recharge at rated power.
func boundRecharge(chargeTime time.Duration) time.Duration {
	return time.Duration(float64(chargeTime)/minEfficiency) + commandTimeout
}

func (r *deliveryRun) startRecharge() {
	for _, h := range r.affected {
		terms := &commercial.TermsUpdate{
			Sites:      []string{h.definition.ID},
			Efficiency: new(h.battery.GetNameplate().Efficiency),
		}
		r.submitChange(fleet.Change{Economics: &commercial.Update{SetTerms: terms}})
	}
	r.startRechargeAtUnknownEfficiency()
}

func (r *deliveryRun) startRechargeAtUnknownEfficiency() {
	r.raiseReserves(25 * time.Second)
	r.runFor(3 * time.Second)
}

func (r *deliveryRun) restartVotersInTurn() {
	for index, v := range r.voters {
		r.scheduleAfter(nil, time.Duration(7+3*index)*time.Second, func() {
			r.stopNode(v.node, false)
			r.startNode(v)
		})
	}
}

// killLeaderAfterPause loses the leader after it has moved the power of paused sites, and before it has saved zero for
// all of them.
func (r *deliveryRun) killLeaderAfterPause() {
	r.pauseControllers()
	r.scheduleAfter(nil, 4500*time.Millisecond, func() { r.stopVoters([]*voter{r.findLeader().voter}, false) })
}

func (r *deliveryRun) delaySites() {
	for _, h := range r.affected {
		h.latency = time.Second
	}
}

// The statements of the sites were only in the memory of the voters.
func TestSitesThatAreCutOffDuringARestartOfAllVotersCountUntilTheirLeasesEnd(t *testing.T) {
	for seed := range uint64(6) {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
			r := startDeliveryRun(s)
			r.stopVoters(r.voters, false)
			r.scheduleAfter(nil, time.Second, r.cutBothWays)
			missedTime, _ := r.measureError()
			require.LessOrEqual(t, missedTime, tracking.MaxOffTarget, "time off target in seed %d", seed)
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

// TestDeliveryDuringFaults bounds the time for which each fault keeps the fleet off its order.
// With -v it prints the figures of journal/silent-site-dispatch.md.
func TestDeliveryDuringFaults(t *testing.T) {
	for _, test := range []struct {
		name          string
		maxMissedTime time.Duration
		injectFault   func(*deliveryRun)
	}{
		{"killed controllers", 1500 * time.Millisecond, (*deliveryRun).killControllers},
		{"cut", 3 * time.Second, (*deliveryRun).cutBothWays},
		{"cut of 10 s", 0, func(r *deliveryRun) { r.cutAffectedSites(10*time.Second, 10*time.Second) }},
		{"uplink cut", 3 * time.Second, func(r *deliveryRun) { r.cutAffectedSites(deliveryPeriod, 0) }},
		{"downlink cut", 3 * time.Second, func(r *deliveryRun) { r.cutAffectedSites(0, deliveryPeriod) }},
		{"cut before the acknowledgement", commandTimeout, (*deliveryRun).cutBeforeAcknowledgement},
		{"recharge ends during a cut", commandTimeout, func(r *deliveryRun) { r.startRecharge(); r.cutBothWays() }},
		{"recharge ends during a pause", commandTimeout, func(r *deliveryRun) { r.startRecharge(); r.pauseControllers() }},
		{"recharge at an unknown efficiency ends during a cut", commandTimeout, func(r *deliveryRun) { r.startRechargeAtUnknownEfficiency(); r.cutBothWays() }},
		{"recharge at an unknown efficiency ends during a pause", commandTimeout, func(r *deliveryRun) { r.startRechargeAtUnknownEfficiency(); r.pauseControllers() }},
		{"restart during a cut and a recharge", commandTimeout, func(r *deliveryRun) { r.startRecharge(); r.restartDuringCut() }},
		{"rolling restart during a cut and a recharge", commandTimeout, func(r *deliveryRun) { r.startRecharge(); r.cutBothWays(); r.restartVotersInTurn() }},
		{"cut and killed leader", 3 * time.Second, func(r *deliveryRun) { r.cutBothWays(); r.stopVoters([]*voter{r.findLeader().voter}, false) }},
		{"isolated minority", commandTimeout, (*deliveryRun).isolateMinority},
		{"silent leader", 0, func(r *deliveryRun) { r.stopVoters([]*voter{r.findLeader().voter}, true) }},
		{"killed majority", 0, func(r *deliveryRun) { r.stopVoters(r.voters[len(r.voters)/2:], false) }},
		{"killed center", 0, func(r *deliveryRun) { r.stopVoters(r.voters, false) }},
		{"silent center", 0, func(r *deliveryRun) { r.stopVoters(r.voters, true) }},
		{"round trip of 2 to 4 s", time.Second, (*deliveryRun).delaySites},
		// A frozen controller leaves no evidence, so it is counted as running until its lease ends (D3).
		{"paused controllers", lease.ContactDuration, (*deliveryRun).pauseControllers},
		{"pause after an order", lease.ContactDuration, func(r *deliveryRun) { r.setOrder(-r.order); r.runFor(500 * time.Millisecond); r.pauseControllers() }},
		{"leader killed after paused controllers stop", lease.ContactDuration, (*deliveryRun).killLeaderAfterPause},
		// A restart 5 s into a cut leaves no evidence either.
		{"restart during a cut", lease.ContactDuration, (*deliveryRun).restartDuringCut},
		// The leader cannot observe this recharge, so it can be wrong for as long as that lasts.
		{"raise through an uplink cut", boundRecharge(25 * time.Second), raiseThroughUplinkCut(25 * time.Second)},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var missedTimes []time.Duration
			var errorSum time.Duration
			for seed := range *deliverySeedCount {
				_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
					r := startDeliveryRun(s)
					test.injectFault(r)
					missedTime, errorIntegral := r.measureError()
					missedTimes, errorSum = append(missedTimes, missedTime), errorSum+errorIntegral
				})
				require.NoError(t, err, "seed %d", seed)
			}
			slices.Sort(missedTimes)
			t.Logf(
				"%s: missed for %.1f s (median), %.1f s (maximum); mean error of %.2f s at the order's power",
				test.name,
				missedTimes[len(missedTimes)/2].Seconds(),
				slices.Max(missedTimes).Seconds(),
				errorSum.Seconds()/float64(len(missedTimes)),
			)
			require.LessOrEqual(t, slices.Max(missedTimes), test.maxMissedTime)
		})
	}
}
