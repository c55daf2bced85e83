package dst

import "time"

// action is a fault or an operator request, and its relative frequency.
type action struct {
	weight int
	run    func(*simulation)
}

var actions = []action{
	{3, (*simulation).cutSites},
	{2, (*simulation).cutVoters},
	{3, (*simulation).degradeLinks},
	{3, (*simulation).crashVoter},
	{1, (*simulation).crashAllVoters},
	{1, (*simulation).pauseVoter},
	{2, (*simulation).slowVoter},
	{1, (*simulation).transferLeadership},
	{2, (*simulation).backUpDisks},
	{1, (*simulation).stepWallClock},
	{3, (*simulation).crashSite},
	{1, (*simulation).pauseSite},
	{1, (*simulation).failBattery},
	{1, (*simulation).stepCharge},
	{1, (*simulation).resetMeter},
	{1, (*simulation).startBlackout},

	{4, (*simulation).readStatus},
	{6, (*simulation).placeOrder},
	{1, (*simulation).cancelOrder},
	{2, (*simulation).setSitePlans},
	{3, (*simulation).changeSchedule},
	{1, (*simulation).sendSignal},
	{6, (*simulation).setReserves},
	{3, (*simulation).setCommitment},
	{2, (*simulation).setAccounting},
	{2, (*simulation).setMargins},
	{3, (*simulation).startRebalance},
	{1, (*simulation).addSite},
	{1, (*simulation).retireSite},
	{2, (*simulation).placeCall},
	{1, (*simulation).endCall},
	{1, (*simulation).setCallInSplit},
	{1, (*simulation).startMaintenance},
	{1, (*simulation).startRaise},
	{1, (*simulation).stopScope},
}

// drawActions disables a random third of the actions, so that the others combine more often in this
// run. It appends each remaining one to enabled, as often as its weight says.
func (s *simulation) drawActions(candidates []action, enabled ...func(*simulation)) []func(*simulation) {
	for _, candidate := range candidates {
		if s.drawBool(2.0 / 3) {
			for range candidate.weight {
				enabled = append(enabled, candidate.run)
			}
		}
	}
	return enabled
}

// scheduleBurst schedules actions in bursts until faultsEnd, so that faults hit changes that are in flight.
func (s *simulation) scheduleBurst(enabled []func(*simulation)) {
	defer s.useStream(s.forkStream())()
	s.scheduleAfter(nil, s.drawDuration(2*s.profile.FaultPeriod/time.Duration(s.profile.BurstCount)), func() {
		for range 1 + s.random.IntN(4) {
			delay := s.drawDuration(10*time.Millisecond, 300*time.Millisecond, 3*time.Second)
			if at := s.now.Add(delay); at < s.faultsEnd {
				restoreStream := s.useStream(s.forkStream())
				s.scheduleAt(nil, at, func() { drawElement(s.random, enabled...)(s) })
				restoreStream()
			}
		}
		if s.now < s.faultsEnd {
			s.scheduleBurst(enabled)
		}
	})
}
