package controlplane

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	testSiteCount  = 4
	testCapacity   = 600 * units.KilowattHour
	testRatedPower = 200 * units.Kilowatt
	testCommitment = 400 * units.KilowattHour
	testStep       = 100 * time.Millisecond
)

// testCenter is the Host of a single voter that commits its own proposals, with a session for each site.
type testCenter struct {
	t     *testing.T
	node  *Node
	now   units.Instant
	index uint64
	sites []*testSite
}

// testSite applies every envelope at once. Its clock is the node's.
type testSite struct {
	center     *testCenter
	id         string
	session    *session.Session
	status     wire.Status
	reportedAt units.Instant
	isSilent   bool
	hasFailed  bool
}

func (c *testCenter) ReadClocks() contact.Time {
	return contact.Time{Now: c.now, Wall: time.Unix(1_800_000_000, int64(c.now))}
}

func (c *testCenter) ProposeCommand(term uint64, command *fleet.Command) error {
	data, err := command.Encode()
	require.NoError(c.t, err)
	c.index++
	_, err = c.node.ApplyEntries([]Entry{{c.index, term, data}})
	return err
}

func (*testCenter) DrawRandom() uint32                        { return 1 }
func (*testCenter) RequestPlan()                              {}
func (*testCenter) RequestFlush()                             {}
func (*testCenter) SendFeedMessage(units.NodeID, []byte)      {}
func (*testCenter) SendBatches([]contact.Outgoing)            {}
func (*testCenter) IsNodeRemoved(units.NodeID) bool           { return false }
func (*testCenter) HandleEntry(*fleet.Command, *fleet.Effect) {}
func (*testCenter) AbandonChange(*round.AbandonedChange)      {}
func (*testCenter) HandleLeaderReset()                        {}
func (*testSite) RequestDrain()                               {}
func (*testSite) SendDatagram([]byte)                         {}

func (*testCenter) Submit(_ units.SiteIndex, _ telemetry.Priority, _ []telemetry.Reading, done telemetry.Completion) {
	done(0, nil)
}

// startCenter returns a center whose sites hold the commitment.
func startCenter(t *testing.T) *testCenter {
	c := &testCenter{t: t, now: units.Instant(time.Hour)}
	c.node = New(1, contact.NewExchange(1, 1), c, slog.New(slog.DiscardHandler))
	c.node.Sessions = session.NewTable(session.Config{
		ClusterID: 1, Node: 1, Handler: c.node, Ingest: c, FlushOutput: func() {},
	})
	c.node.Sessions.SetServing(true)
	c.node.SetVoters([]units.NodeID{1})
	c.node.SetLeadership(true, 1)
	var definitions []fleet.SiteDefinition
	var sites []*testSite
	for index := range testSiteCount {
		id := fmt.Sprint("site-", index)
		sites = append(sites, &testSite{center: c, id: id})
		definitions = append(definitions, fleet.SiteDefinition{
			ID: id, Region: id, Capacity: testCapacity, RatedPower: testRatedPower,
		})
	}
	c.node.Submit(fleet.Change{Key: "sites", AddSites: definitions})
	c.node.Submit(fleet.Change{Key: "reserve", SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment)}})
	c.advanceTime(testStep)
	c.sites = sites
	c.advanceTime(8 * time.Second)
	require.Positive(t, c.node.State.Ledger.Rows[0].Confirmed)
	return c
}

func (c *testCenter) advanceTime(duration time.Duration) {
	for range duration / testStep {
		c.now = c.now.Add(testStep)
		for _, site := range c.sites {
			site.runStep()
		}
		c.node.FlushRecords()
		if finish := c.node.RunReserveTask(c.node.ReadView); finish != nil {
			finish()
		}
		_, err := c.node.PlanRounds()
		require.NoError(c.t, err)
	}
}

func (s *testSite) runStep() {
	if s.isSilent {
		return
	}
	if s.session == nil {
		s.session = s.center.node.Sessions.OpenSession(s.center.now, s.id, auth.SiteKey{}, &datagram.Secret{}, s)
		s.reportedAt = 0
		s.sendMessage(wire.NewHello(s.id))
	}
	needsStatus := s.readMessages()
	if s.center.now.Sub(s.reportedAt) >= lease.ReportInterval {
		s.sendMessage(s.createReport())
	} else if needsStatus {
		s.sendMessage(s.createStatus())
	}
}

func (s *testSite) readMessages() (needsStatus bool) {
	now, status := s.center.now, &s.status
	frames, err := s.session.DrainOutbox(now, nil)
	require.NoError(s.center.t, err)
	for reader := bytes.NewReader(frames); reader.Len() > 0; {
		message, err := wire.ReadFrame(reader)
		require.NoError(s.center.t, err)
		status.Echo = lease.Echo{Stamp: now, ReceivedAt: now}
		switch message := message.(type) {
		case *wire.Probe:
			status.ProbeToken, needsStatus = message.Token, true
		case *wire.Grant:
			if envelope := &message.Envelope; envelope.Anchor.Sequence <= status.Anchor.Sequence {
				status.Mode, status.Version = wire.ModeLeased, envelope.Version
				status.LeaseEnd = now.Add(20 * time.Second)
				status.Held, status.RestLevel = envelope.Floors.Total(), envelope.Floors.Total()
				status.Setpoint, status.Power = envelope.Setpoint, envelope.Setpoint
			}
			needsStatus = true
		}
	}
	return needsStatus
}

func (s *testSite) createStatus() *wire.Status {
	s.status.Sequence++
	status := s.status
	status.SampledAt, status.AnchorAge = s.center.now, s.center.now.Sub(s.reportedAt)
	status.Charge, status.Available = testCapacity*9/10, lease.PowerRange{Min: -testRatedPower, Max: testRatedPower}
	if s.hasFailed {
		status.Held, status.Power, status.Available, status.Flags = 0, 0, lease.PowerRange{}, wire.FlagDeviceFault
	}
	status.Statement.Power.Initial = status.Power + 1
	status.Statement.Power.SetPowerFrom(20*time.Second, 0)
	return &status
}

func (s *testSite) createReport() *wire.Report {
	s.reportedAt = s.center.now
	s.status.Anchor = lease.Anchor{BootID: 1, Sequence: s.status.Anchor.Sequence + 1}
	status := s.createStatus()
	return &wire.Report{Status: *status, Reading: wire.Reading{
		BootID: 1, Sequence: status.Anchor.Sequence, SampledAt: status.SampledAt, Charge: status.Charge,
	}}
}

// sendMessage passes message through its encoding. After a refusal, the next step connects again.
func (s *testSite) sendMessage(message wire.Message) {
	decoded, err := wire.ReadFrame(bytes.NewReader(wire.AppendFrame(nil, message)))
	if err == nil {
		err = s.session.HandleMessage(s.center.now, decoded)
	}
	s.session.PublishRecord()
	if err != nil {
		s.session.Close(s.center.now, err)
		s.session = nil
	}
}
