package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// countFallenFloors runs for duration, and returns how often a client reserve or a share has fallen at any site.
func (r *deliveryRun) countFallenFloors(duration time.Duration) (count int) {
	previous := make([]history.Apply, len(r.sites))
	for end := r.now.Add(duration); r.now < end; r.runFor(deliverySampleInterval) {
		for index, h := range r.sites {
			applied := h.controller.applied
			if applied.ClientReserve < previous[index].ClientReserve || applied.Share < previous[index].Share {
				count++
			}
			previous[index] = applied
		}
	}
	return count
}

// countOutdatedFloors returns the number of sites that enforce other floors than the saved ones.
func (r *deliveryRun) countOutdatedFloors() (count int) {
	for _, h := range r.sites {
		saved, applied := r.findLeader().control.State.GetFloors(h.index), h.controller.applied
		if applied.ClientReserve != saved.ClientReserve || applied.Share != saved.Share {
			count++
		}
	}
	return count
}

// separateVotersAtProposal submits change, and separates all voters for outageDuration as soon as the leader has proposed
// proposalCount entries with requests or shares. The affected sites stay cut off for deliveryPeriod.
func (r *deliveryRun) separateVotersAtProposal(change fleet.Change, proposalCount int, outageDuration time.Duration) {
	expectedCount, deadline := len(r.log.evidence)+proposalCount, r.now.Add(10*time.Second)
	for r.submitChange(change); len(r.log.evidence) < expectedCount && r.now < deadline; {
		r.runFor(20 * time.Microsecond)
	}
	for _, v := range r.voters {
		for _, other := range r.voters {
			v.cutUntil[other.address] = r.now.Add(outageDuration)
		}
	}
	for _, h := range r.affected {
		for _, machine := range r.machines {
			h.cutUntil[machine.address], machine.cutUntil[h.address] = r.now.Add(
				deliveryPeriod,
			), r.now.Add(
				deliveryPeriod,
			)
		}
	}
}

func TestLoweringInFlightWaitsForTheEndOfASplit(t *testing.T) {
	const outageDuration = 12 * time.Second
	for _, test := range []struct {
		name string
		// proposalCount includes the request without evidence, and ends with the entry that lowers floors.
		proposalCount int
		createChange  func(*deliveryRun) fleet.Change
	}{
		{"client reserves", 2, func(r *deliveryRun) (change fleet.Change) {
			for _, h := range r.sites {
				update := fleet.ReserveUpdate{Site: h.definition.ID, ClientReserve: &fleet.Amount{}}
				change.SetReserves = append(change.SetReserves, update)
			}
			return change
		}},
		{"shares", 3, func(*deliveryRun) fleet.Change {
			return fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(units.WattHours(0))}}
		}},
		{"release for a call", 2, func(r *deliveryRun) fleet.Change {
			return fleet.Change{PlaceCall: &fleet.CallRequest{Power: r.order, Duration: 10 * time.Minute}}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var violations []uint64
			for seed := range uint64(6) {
				_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
					if seed%2 == 1 {
						s.addGateways()
					}
					r := startDeliveryRun(s)
					s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
						Commitment: new(r.order.For(time.Hour / 4)), SplitFleetPercent: new(10.0),
						AllowsCallInSplit: new(false),
					}})
					s.runFor(15 * time.Second)
					r.separateVotersAtProposal(test.createChange(r), test.proposalCount, outageDuration)
					s.runFor(2 * time.Second) // An entry that was committed before the outage takes effect.
					if r.countFallenFloors(deliveryPeriod-2*time.Second) > 0 {
						violations = append(violations, seed)
					}
					s.runFor(25 * time.Second)
					require.Zero(t, r.countOutdatedFloors(), "outdated floors after the split, seed %d", seed)
				})
				require.NoError(t, err, "seed %d", seed)
			}
			require.Empty(t, violations, "seeds whose floors fell in the split")
		})
	}
}
