package dst

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

var singleFaultSeedCount = flag.Uint64("single-fault-seeds", 100, "number of seeds of TestSingleFaultTracking")

// singleFault has batteries of realistic power. Its FaultPeriod is the longest duration of its one fault.
var singleFault = Profile{Name: "single", FaultPeriod: time.Minute, MaxChargeTime: 4 * time.Hour, MaxSiteCount: 12}

var singleFaults = []func(*simulation){
	(*simulation).cutSites, (*simulation).cutVoters, (*simulation).degradeLinks,
	(*simulation).crashVoter, (*simulation).crashAllVoters, (*simulation).pauseVoter, (*simulation).slowVoter,
	(*simulation).transferLeadership, (*simulation).stepWallClock, (*simulation).crashSite, (*simulation).pauseSite,
	(*simulation).failBattery, (*simulation).stepCharge, (*simulation).retireSite,
}

// placeShortOrder places a fleet or regional order whose start and end, if it has them, fall within the run.
func (s *simulation) placeShortOrder() {
	order := &fleet.OrderRequest{Power: s.drawEnergy(s.sumCapacity(), -0.8, 1.2).Over(s.profile.MaxChargeTime)}
	if s.drawBool(0.3) {
		order.Region = s.drawSite().definition.Region
		order.Power /= units.Watts(s.regionCount)
	}
	if s.drawBool(0.3) {
		order.Duration = time.Second + s.drawDuration(40*time.Second)
	}
	if s.drawBool(0.3) {
		order.Start = s.drawFutureTime(30 * time.Second)
	}
	s.submitChange(fleet.Change{PlaceOrder: order})
}

// runSingleFault injects one fault into a running fleet, between changes of its targets, and checks tracking.
func (s *simulation) runSingleFault() {
	const startupTime, recoveryTime = 10 * time.Second, 30 * time.Second
	recorder := s.startTracking()
	s.createFleet()
	s.runUntil(s.now.Add(startupTime))
	s.placeShortOrder()
	for range s.random.IntN(5) {
		change := drawElement(s.random, s.placeShortOrder, s.placeShortOrder, s.placeShortOrder, s.cancelOrder,
			s.changeSchedule, s.sendSignal)
		s.scheduleAfter(nil, s.drawDuration(startupTime, s.profile.FaultPeriod), change)
	}
	s.runUntil(s.now.Add(s.drawDuration(startupTime)))
	s.faultsEnd = s.now.Add(s.profile.FaultPeriod)
	drawElement(s.random, singleFaults...)(s)
	s.runUntil(s.faultsEnd.Add(recoveryTime))
	recorder.checkTracking()
}

func TestSingleFaultTracking(t *testing.T) {
	var trace io.Writer
	if *isTraced {
		trace = os.Stdout
	}
	for seed := *firstSeed; seed < *firstSeed+*singleFaultSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			profile := singleFault
			profile.HasSeparateStreams = *hasSeparateStreams
			_, err := runScript(profile, seed, trace, (*simulation).runSingleFault)
			require.NoError(
				t,
				err,
				"replay with -run TestSingleFaultTracking -seed %d -single-fault-seeds 1 -events",
				seed,
			)
		})
	}
}

// TestTrackingThroughLongCuts cuts off one site for longer than its lease, while the others can make up for it.
func TestTrackingThroughLongCuts(t *testing.T) {
	for seed := range uint64(8) {
		_, err := runScript(singleFault, seed, nil, func(s *simulation) {
			recorder := s.startTracking()
			s.createFleet()
			s.runUntil(s.now.Add(10 * time.Second))
			power := s.sumCapacity().Over(s.profile.MaxChargeTime) / 4
			s.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
			s.runUntil(s.now.Add(10 * time.Second))
			s.faultsEnd = s.now.Add(50 * time.Second)
			s.cutLinks("site cut", []*host{&s.drawSite().host}, s.drawNodeHosts(), s.faultsEnd)
			s.runUntil(s.faultsEnd.Add(10 * time.Second))
			recorder.checkTracking()
		})
		require.NoError(t, err, "seed %d", seed)
	}
}
