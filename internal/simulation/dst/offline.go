package dst

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// offlineActions make offline trades, and losses of contact that outlast a lease, frequent enough to meet.
var offlineActions = []action{
	{6, (*simulation).changeSchedule},
	{3, (*simulation).placeCall},
	{3, (*simulation).cutRegionBeyondLeases},
	{3, (*simulation).stopVotersBeyondLeases},
}

// drawOfflineDuration returns zero, and draws nothing, unless the profile has offline trades.
func (s *simulation) drawOfflineDuration() time.Duration {
	if !s.profile.HasOfflineTrades {
		return 0
	}
	return drawElement(s.random, 0, 40*time.Second, 90*time.Second, 4*time.Hour)
}

// drawScheduleOfflineDuration returns nil in place of zero.
func (s *simulation) drawScheduleOfflineDuration() *time.Duration {
	if duration := s.drawOfflineDuration(); duration != 0 {
		return &duration
	}
	return nil
}

// drawEndBeyondLeases returns the end of a fault that outlasts every lease, unless the period of faults ends first.
func (s *simulation) drawEndBeyondLeases() units.Instant {
	return min(s.now.Add(leaseDuration+s.drawDuration(time.Minute)), s.faultsEnd)
}

func (s *simulation) cutRegionBeyondLeases() {
	region, end := s.drawSite().definition.Region, s.drawEndBeyondLeases()
	s.recordEvent("long regional cut", "%s until %v", region, time.Duration(end))
	for _, h := range s.sites {
		for _, v := range s.machines {
			if h.definition.Region == region {
				h.cutUntil[v.address], v.cutUntil[h.address] = max(
					h.cutUntil[v.address],
					end,
				), max(
					v.cutUntil[h.address],
					end,
				)
			}
		}
	}
}

func (s *simulation) stopVotersBeyondLeases() {
	end, isSilent := s.drawEndBeyondLeases(), s.drawBool(0.5)
	s.recordEvent("long outage", "until %v", time.Duration(end))
	for _, v := range s.voters {
		if !v.node.isStopped {
			s.stopNode(v.node, isSilent)
			s.scheduleAt(nil, end, func() { s.startNode(v) })
		}
	}
}
