package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const slowLeaderSiteCount = 24_000

// slowLeader stores the records of one node at a limited rate.
type slowLeader struct {
	t              *testing.T
	sender, leader *testNode
	elapsed        time.Duration
	inbox          []queuedPayload
	// credit is the number of records that the leader may still store.
	credit int
}

type queuedPayload struct {
	payload   []byte
	arrivedAt time.Duration
}

func newSlowLeader(t *testing.T) *slowLeader {
	s := &slowLeader{t: t}
	s.sender, s.leader = startPair(t)
	s.leader.Grow(slowLeaderSiteCount)
	return s
}

// runAtCapacity lets the leader store percent of the sites' reports.
func (s *slowLeader) runAtCapacity(duration time.Duration, percent int) {
	const stepCount = int(lease.ReportInterval / FlushInterval)
	for range duration / FlushInterval {
		s.elapsed += FlushInterval
		step := int(s.elapsed / FlushInterval)
		for site := step % stepCount; site < slowLeaderSiteCount; site += stepCount {
			s.sender.addRecords(s.sender.newSiteRecord(units.SiteIndex(site), uint64(step), s.elapsed))
		}
		s.sender.outbox.recordRead(s.sender.getTime(s.elapsed).Now)
		for _, payload := range s.sender.encodeBatches(s.leader.self, s.elapsed) {
			s.inbox = append(s.inbox, queuedPayload{payload, s.elapsed})
		}
		s.credit = min(s.credit, 0) + slowLeaderSiteCount/stepCount*percent/100
		for ; s.credit > 0 && len(s.inbox) > 0; s.inbox = s.inbox[1:] {
			next := s.inbox[0]
			s.leader.SetInputDelay(s.elapsed-next.arrivedAt, s.leader.getTime(s.elapsed).Now)
			s.credit -= s.leader.receivePayloads(s.t, s.sender.self, [][]byte{next.payload}, next.arrivedAt)
		}
		deliverBatches(s.t, s.leader, s.sender, nil, s.elapsed, s.elapsed)
	}
}

// countSites returns the number of sites that the leader may renew, and that of those that count for a split.
func (s *slowLeader) countSites() (renewableCount, silentCount int) {
	now := s.leader.getTime(s.elapsed).Now
	watermarks := s.leader.GetWatermarks(now)
	for index := range s.leader.Records {
		record := &s.leader.Records[index]
		if record.IsReachable(now) || watermarks.IsReportingInCongestion(record, now) {
			renewableCount++
		}
		if watermarks.IsSurelyOutOfContact(record, now) {
			silentCount++
		}
	}
	return renewableCount, silentCount
}

func TestLeaderWithHalfOfItsCapacityCanRenewEverySite(t *testing.T) {
	s := newSlowLeader(t)
	s.runAtCapacity(time.Minute, 55)
	for range 20 {
		s.runAtCapacity(time.Second, 55)
		renewableCount, _ := s.countSites()
		require.Equal(t, slowLeaderSiteCount, renewableCount)
	}
}

func TestFleetThatIsTooLargeKeepsTheSitesThatFit(t *testing.T) {
	const percent = 20
	s := newSlowLeader(t)
	s.runAtCapacity(2*time.Minute, percent)
	for range 20 {
		s.runAtCapacity(time.Second, percent)
		renewableCount, silentCount := s.countSites()
		require.GreaterOrEqual(t, renewableCount, slowLeaderSiteCount*percent/100)
		require.GreaterOrEqual(t, silentCount, slowLeaderSiteCount/2)
	}
	watermarks := s.leader.GetWatermarks(s.leader.getTime(s.elapsed).Now)
	require.GreaterOrEqual(t, int(watermarks.CountWithheldSites()), slowLeaderSiteCount/2)
	s.runAtCapacity(20*time.Second, 150)
	renewableCount, silentCount := s.countSites()
	require.Equal(t, []int{slowLeaderSiteCount, 0}, []int{renewableCount, silentCount})
}
